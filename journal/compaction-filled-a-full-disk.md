# Compaction filled a full disk

Date: 2027-01-08. Status: current.

**The problem.** `runbook-disk-full` failed in 2 of 32 runs. The first guess was that the ledger had grown with pins. A listing showed 136 KB there, and a new pack of 28 MB.
A round of collection had fallen between the removals, so two of a pack's five files were garbage. Compaction began to copy the other 30 MB into the 28 that were free.
The unfinished copy stayed, the ledger could write no checkpoint, and so no later round ever came. The node needed more disk, though nearly all that it held was garbage.

**Options.** Deleting the unfinished copy would still fill the disk for a moment in each round, under the log. Punching holes frees without copying, but changes how a pack is read after a crash.
Chosen: a pack is left for later unless its live blocks fit, and a copy that runs out of room all the same is deleted at once. A pack with no live block always goes.
A first version wanted a quarter to spare. It passed 64 of 64 runs, but kept a tight disk from making room while blocks move.

**What is left.** An unfinished copy stays if new blocks were written into its pack, and those do not fit elsewhere.
