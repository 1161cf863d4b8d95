# A late close undid a chmod on its own mount

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. An earlier `fchmod` replaced a later `chmod` when its descriptor was closed.

**Cause.** The `chmod` had gone to [the second inode](unsaved-rewrite-hides-anothers-append.md), and the draft kept its own attributes.

**Fix.** It was patched, and then the second inode was undone.

**Test.** `late-close-undoes-a-chmod-on-its-own-mount`.
