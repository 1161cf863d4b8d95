# Racing renames failed calls on a lone write-back mount

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. Opens and closes got `EIO` within seconds.

**Causes,** each found by tracing after the one before was fixed:

1. A deferred creation has no ID, so its nodes did not know each other. They are now also indexed by their chosen inode number.
2. The overlay went on showing the entry with no ID after its creation was saved. It now learns the ID.
3. A lookup that a rename overtook gave a node with a draft its old name back.
4. The second try of an open whose file had been replaced got a node of its own, and two nodes' rewrites then overtook each other.

5. A node got a false sighting, from which the servers could not follow it. See below.

**Tests.** `writeback-rename-race-fails-calls-with-eio`. For the fifth cause, the four in `own_rename_test.go`, each of which was seen to fail without the fix.

## The fifth cause

The scenario still failed twice in about 50 runs, with "another machine has saved the file first". We blamed two changes that had just been made, and were wrong: 939509c has neither, and failed in one of ten runs.
A build with random pauses and a trace gave a file a second node in most runs, and that `EIO` after 148 s:

- The overlay learns a deferred creation's ID just before the nodes do. A lookup in between recorded that the file was *made* under the name to which it had since been renamed.
- An `open` raced with a further rename, and asked the servers to follow the file from there. They could not, so it got `ESTALE`.
- The kernel's second try got a node of its own, which is cause 4 again.

Such a file could not be followed after another machine's rename either. Now the creation's own path wins, and an `open` that has only lost track of its file gets no second node.
The same mistake had a second place: a read from the overlay passed for one of the saved tree if the queue had emptied since.

With that fix, six runs with pauses gave no second node. One showed a lesser race: a file was renamed there and back while the servers were asked for it, and their answer replaced its true path. A search now yields to any rename by its own mount.
