# A bulk load stalled on its own spot checks

**How it showed.** Thirty-two users saved batches of 512 empty files, four at a time each, to one node on four cores. After 635,000 files a device stopped,
and said that the servers had not shown the epochs that it had picked.
A load of 12 million files found this bug during [the refused work](../reviews/the-refused-work.md), and a [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) reproduced it here.

**The cause.** A node keeps the states of the last 20,000 changes, which is under a second of such a load. For every pick it had to rebuild an older state from its disk, and the picks went overdue.

**The fix.** During a bulk load a node keeps each epoch's witness for two minutes (`ledger/witnesses.go`), and works out an excerpt's vector from the recent rises. A spot check then needs no state.
This is from [the refused work](../reviews/the-refused-work.md). The same load then saved 1.9 million files in 40 s with no stall. Twelve million on forty machines were not tried again.

**The test.** `TestSpotChecksOfABulkLoadNeedNoStateRebuilt`. The load itself takes two minutes of CPU, so it was run by hand, once without the fix and once with it.

**The cost.** Up to 256 MiB on each node, and the time to write out each witness, while a bulk load lasts and for 1,024 epochs after.

**What is left.** Batches that touch files all over a large tree have larger witnesses, so the cache covers less time. A node that restarts has only those of what it applies again.
