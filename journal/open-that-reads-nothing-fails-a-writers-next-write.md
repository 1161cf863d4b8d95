# An open that read nothing failed a writer's next write

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [the fix for `stat`](stat-missed-an-append-beside-an-unsaved-write.md). It saved half a record, and the other half got `ESTALE`.

**Cause.** Every `open` for reading saved the writes, so that a mapping would find the size that `stat` gave.

**Fix.** That happens only once one process has both opened the file to read and asked for its size. The writer still gets `ESTALE` then, as after a read: a false size would give that process zeros or `SIGBUS`. With `--allow-other` the kernel asks for the size before every `open`.

**Test.** `open-that-reads-nothing-fails-a-writers-next-write`, which its finder saw fail without the fix.
