# Small appends were torn, and another machine's landed inside them

**How it showed.** Two machines appended records of 3 KB to one log. If `O_APPEND` was set with `fcntl`, as `fdopen` does, or a record was one `writev` of 301 buffers,
0.4% of the records were cut in two, and 17% while the log also had a reader. A tester of the clients found it.

**Cause.** The kernel sends such a call as several requests: it cuts at the borders of pages, or after 256 buffers. The mount took each for a whole append, and could save between two.

**Fix.** The mount reads the length of the call from `/proc`. Until all of it has come, saves of that file and requests for its size wait, for at most five seconds after each part.

**Test.** `TestNoVersionHoldsAPartOfAnAppend`.

**Cost.** One more look at `/proc` for each append. If a call ends early, because its program is killed or its buffer cannot be read, the next save waits for those five seconds.
With `O_SYNC`, a failed save is now that of all the parts. The kernel still reports the earlier parts of a `writev` as written, so they are kept, and saved later.
If the parts went through pages they are all taken back, and the descriptor fails from then on, since only a failed `fsync` makes the kernel fail the whole call.

## A write that is alone in its `io_submit`

The checker of the promises found that one with `RWF_APPEND` was still torn at a page's border, about once in a thousand appends. The mount read that call's flags, but not its length.
Now it reads both, at the cost of one more look at the program's memory (`TestNoVersionHoldsAPartOfAnAppendThatWasSubmittedAlone`).
It also shares the cost above: such an append whose buffer faults midway now takes five seconds.

## What is left

Nothing in a request says that another follows. So a call can still be torn if it comes through `io_uring`, or through an `io_submit` that has several writes or bypasses the pages, or if the mount may not trace the program
(`TestAnAppendThatComesInPartsStaysWholeWhereItsCallCannotBeSeen`). Guessing from a request that ends on a page's border was not tried: it would delay the `close` of every such append, and cannot work for `writev`.
