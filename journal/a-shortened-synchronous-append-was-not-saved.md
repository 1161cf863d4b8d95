# An append with `O_SYNC` that the kernel shortened was not saved

**How it showed.** Under `ulimit -f`, a `write` of 5,000 bytes returned 4,096. Another machine saw none of them for five seconds, and `close` waited as long. A tester of the mount's fixes found it.

**Cause.** The mount [waits for the rest of a call](small-appends-were-torn.md) before it saves. It took the length from the call's arguments, though the kernel had cut it.

**Fix.** A request that reaches the program's `RLIMIT_FSIZE` ends its call. So does one whose buffers the kernel had no need to split, which covers a buffer that is partly unreadable.
A `writev` of over 256 buffers with such a one still returns a short count of bytes that are not saved yet (`TestASynchronousAppendOfManyBuffersCountsOnlySavedBytes`, expected to fail).

**Test.** `TestASynchronousAppendThatTheKernelShortensIsSaved`.

**Cost.** One more system call for each part of an append that comes in several.
