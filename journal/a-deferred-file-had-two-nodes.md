# Racing renames failed calls on a lone write-back mount

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. Opens and closes got `EIO` within seconds.

**Causes,** each found by tracing after the one before was fixed:

1. A deferred creation has no ID, so its nodes did not know each other. They are now also indexed by their chosen inode number.
2. The overlay went on showing the entry with no ID after its creation was saved. It now learns the ID.
3. A lookup that a rename overtook gave a node with a draft its old name back.
4. The second try of an open whose file had been replaced got a node of its own, and two nodes' rewrites then overtook each other.

**Test.** `writeback-rename-race-fails-calls-with-eio`.

It failed once more, at 64c7125, after 117 s, with "another machine has saved the file first". That commit could give a file a second inode, which is cause 4 again and has been undone.
But that is a guess: 75 minutes of runs with the second inode did not repeat it, nor did 20 at 764f3a3.
It also failed in one of five runs at de604fa, with no second inode. Both commits [took a shell's text for a rewrite](rewrite-fails-for-a-strangers-lock.md), which is undone too. The cause is not proved.
