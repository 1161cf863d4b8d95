# Why a large node's memory rose in steps

A node with 12 million files began at 3.5 GiB, rose to 3.9 or more in steps, and gave little back ([the first hours](vouchers-far-behind.md)).
We blamed Go's allocator. That was the smaller part; the larger was a bug that also lengthened the p99.

The runs below are one node with all the blocks and all 4,000 users, under `churn`, on 8 cores that it shares with the load tool. Its data is in memory
and history expires after two minutes, so that a few minutes show what an hour would. The two runs of a pair were side by side, on the same trace.

## What is in it

One heap profile, in MiB, of a node that held 3,670 under the limit that is told of below:

| | |
| --- | ---: |
| the tree, with its recent versions | 2,310 |
| the index of 11.6 million blocks | 280 |
| the end of the Raft log, which only a voter keeps | 110 |
| recent epochs, sessions and the rest of the live heap | 300 |
| garbage that waits for the next collection, gaps, stacks, and free pages | 550 |
| Pebble's caches and the program | 120 |

Most of an entry is hashes and ciphertext, so the tree cannot be compressed. [Larger packs](holding-the-tree.md) would save 6% of it, for 12% on each proof.

## The bug

Every minute or two the live heap rose by 400 MB for half a minute, though no voucher was behind. A profile of such a moment showed an ordinary read
rebuilding an old state from the disk, which takes ten seconds of CPU.

A [quick read](quick-reads.md) is answered from the client's own head, if that state is still in memory. The node looked, found it, and a moment later
looked it up again to make the reply. We had thought of the window of states as sliding by one epoch at a time, which would make a miss between the two
looks very rare. But states leave only at a checkpoint, thousands at once, and a light user's head is often among them. Such a reply also took
[no turn](vouchers-far-behind.md), as nobody expected it to be slow. The reply's `Desk` now keeps the state that it found (`TestAQuickReadOutlastsACheckpoint`).

This may be what made a few operations take over a second on 40 machines. That has not been checked.

## Giving memory back

Go keeps a tenth more than its heap, here 330 MB, and only a memory limit makes it keep less. `f377364` sets a limit that follows the live heap.

| pair | | MiB: median, most | read median, p99 | save p99 |
| --- | --- | ---: | ---: | ---: |
| 1, for 12 minutes, with the bug | no limit | 4,200, 4,500 | 9.6, 208 | 475 |
| | limit | 3,870, 4,440 | 10.9, 241 | 482 |
| 2, the same, mended | no limit | 3,870, 3,920 | 5.8, 36 | 82 |
| | limit | 3,710, 3,780 | 6.7, 45 | 101 |
| 3, for 4 minutes, with the cores swapped | no limit | 3,840, 3,870 | 5.4, 33 | 76 |
| | limit | 3,640, 3,730 | 5.7, 43 | 96 |

Nothing failed in any. The pairs ran one after another, beside different work, so only the rows within a pair compare exactly.

**The limit lost**, and `b179313` removes it. It saves up to 200 MB and would bring this node under 4 billion bytes, but the read p99 was 16 to 30% longer in every pair.
Pages that are given back are soon needed again: the last pair took 1.9 million page faults against 0.5. The p99 is the number that matters most.

Without the limit, [three whole hours](runs-before-pins.md#an-hour-with-12-million-files) had no more such steps, and held 4.02 GiB at most. They still gained 2 to 3%
after their first ten minutes, and we do not know on what.

## Not built

- **Shrinking the tree's arena after a burst.** Each update leaves a few branches that live on among the fifty that soon die, so we expect hardly a page to fall empty.
  It would have to move records, or place them by their depth.
- **Mapping the arena outside Go's heap** would shrink Go's tenth with no limit. But a slice does not keep a mapping alive, so replacing a ledger could fault a reader.
