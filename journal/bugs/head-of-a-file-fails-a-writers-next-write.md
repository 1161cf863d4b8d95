# Reading a file's first line failed a writer's next write

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [an attempt for `stat`](stat-missed-an-append-beside-an-unsaved-write.md).

**Cause.** An `open` with an `fstat` saved and moved the writes, and nearly every reader calls both.

**Fix.** That change was undone.

**Test.** `head-of-a-file-fails-a-writers-next-write`, which its finder saw fail at 6abfa792.
