# A rewrite fails for a stranger's lock

Date: 2027-01-09. Status: open for locks and shells, where attempts were undone. Fixed for leases.

**How it showed.** Both recorders of mounts break their rule "patience". Of two rewrites that overlap, the later `close` fails with `EIO`, though neither program has a lock.

| cause | state |
| --- | --- |
| A shell's `> file` saves the empty file before it writes. Its text then counted as a write at the end, which may be an append, and so replaces nothing. | Open. |
| A save under `--writeback`'s lease looked like one under a lock. | Fixed. From apply 7 on, a flag in the update says that its fences are only leases. Apply ignores it. |
| A mount fences each update with all of its locks, and [a rewrite must not replace](../an-overtaken-rewrite-fails.md) a holder's save. | Open. |

**The attempt** is in 26756092. Another flag said that the writer neither held a lock nor descended from a holder, and a whole rewrite won against such a save.
As both may work for holders all the same, a rewrite lost instead if it was all written before its mount released or lost a lock, and the other was saved after that. A read before the unlock, or of the lock's past, gave that order.
Before the part for lost locks, "patience" already went from 12 and 8 failed rewrites in a run (seeds 52001 and 52002) to 1 and 0 (52011 and 52012).

**How it failed.** It turned errors into silent losses, which an independent test found. A job that had inherited its lock counted as a stranger, and its save was replaced. And a rewrite lost to [an edit of one byte](rewrite-vanishes-for-anothers-one-byte-edit.md).
The first can be patched, but a holder's unrelated worker cannot be told from a stranger, so its save would always be open to that. A review did not accept the weaker promise.

Taking a shell's text for a rewrite, though its truncation is saved, was undone too. A log's first record looks the same, and replaced what another machine had synced (`rwf-append-to-an-emptied-log-replaces-anothers-record`).

[No fix can keep the other promises](../reviews/patience-contradicts-the-promise-on-rewrites.md).

**Tests.** `edit-fails-for-a-strangers-unlock` and `daemons-save-under-its-lock-is-replaced`. `rewrite-fails-for-a-strangers-lock` and `TestOfTwoShellsThatRewriteAFileTheLastToCloseWins` are expected to fail.
