# An open that read nothing failed a writer's next write

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [the fix for `stat`](stat-missed-an-append-beside-an-unsaved-write.md). It saved half a record, and the other half got `ESTALE`.

**Cause.** Every `open` for reading saved the writes, so that a mapping would find the size that `stat` gave.

**Fix.** That change was undone.

**Test.** `open-that-reads-nothing-fails-a-writers-next-write`, which its finder saw fail without the fix.
