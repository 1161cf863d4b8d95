# An append with `O_SYNC` that the kernel shortened was not saved

**How it showed.** Under `ulimit -f`, a `write` of 5,000 bytes returned 4,096. Another machine saw none of them for five seconds, and `close` waited as long. A tester of the mount's fixes found it.

**Cause.** The mount [waits for the rest of a call](small-appends-were-torn.md) before it saves. It took the length from the call's arguments, though the kernel had cut it.

**Fix.** A request that reaches the program's `RLIMIT_FSIZE` ends its call. So does one whose buffers the kernel had no need to split, which covers a buffer that is partly unreadable.
At first a `writev` of over 256 buffers with such a one still returned a short count of bytes that were not saved yet. Now the mount tries to read the call's next byte, and if that fails, the call has ended too.

**Tests.** `TestASynchronousAppendThatTheKernelShortensIsSaved` and `TestASynchronousAppendOfManyBuffersCountsOnlySavedBytes`.

**Cost.** One more system call for each part of an append that comes in several, and two with `O_SYNC`.

## What is left

If the save of such a `writev` fails, the kernel counts the requests that were answered before the last, whatever that one's answer is (`TestASynchronousAppendOfManyBuffersThatFailsCountsNoBytes`, expected to fail).
Those can be true only if each is saved before it is answered, and another machine's append could then land inside every such call. So the call stays whole, and its short count is saved later, or `close` fails.
