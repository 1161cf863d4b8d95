# A healthy node said "no space left"

Date: 2027-01-09. Status: fixed.

**Found by** a review of tests that had been loosened. A burst of updates was refused, and the test had been made to try again.

**Cause.** The frontend took memory that only waited for a flush for memory that was used up. Flushes began only at checkpoints, seconds apart.

**Fix.** Once the tree has three quarters of its memory, applying waits for a checkpoint and a flush (`MakeRoom`). That also holds on nodes that only follow the log. The frontend counts unflushed memory only
after a flush has failed. Reads at that node wait meanwhile. Waiting from seven eighths on was tried first: a failing flush was then found too late, and an innocent user was refused.

**Test.** `TestATreeThatOutgrowsANodesMemoryStaysWithinIt` allows no refusal again.
