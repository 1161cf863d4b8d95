# A restart of the mount uncovered a private file in silence

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. The next private write replaced the shared file.

**Cause.** Covers are detached with the mount beneath them, and the next mount knew of none.

**Fix.** The mount watches its own table of mounts, and lists the covers in the home. The next one adds those that are still on a dead mount, and refuses changes at those paths
until they are covered again or the list is removed. Refusing to mount would leave nothing to cover.

**Left.** Covers in other namespaces are not listed.

**Test.** `restarted-mount-drops-a-cover-in-silence`.
