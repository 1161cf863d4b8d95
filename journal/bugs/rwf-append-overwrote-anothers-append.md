# A write with `RWF_APPEND` overwrote another machine's append

**How it showed.** Alice had a log open without `O_APPEND`, and Bob appended to it. Her `pwritev2` with `RWF_APPEND` and her `close` succeeded, and his line was gone.
A tester of the clients found it.

**Cause.** The kernel's request does not carry that flag, so the mount took it for a write at the old end, whose save replaces the whole file.

**Fix.** The mount reads the flag from `/proc`, as it does `RWF_NOAPPEND`. It looks only if the write is at an end of the file, and its save could still be merged with other machines'.

**Test.** `TestAWriteWithTheFlagToAppendFollowsThoseOfAnotherMachine`.

**Cost.** A look at `/proc` for the first write after each save, if that is at the file's end, and for every such write to a locked file.

**What is left.** The flag cannot be seen for `io_uring`, in one `io_submit` with other writes, or if the mount may not trace the program. The request is then the same as
that of a plain write (`TestAWriteWithTheFlagToAppendGoesToTheEndWhereItsCallCannotBeSeen`).
