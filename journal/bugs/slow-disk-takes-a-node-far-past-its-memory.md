# A slow disk took a node far past its memory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of nodes. One large `put` took a node with slow syncs to 539 MiB, with a budget of 256.

**Cause.** Third copies outlive their uploads. Calls from nodes were read with no budget, a node's own third copies had no bound, and each sender held 96 MiB for a peer whatever its memory.

**Fix.** Calls from nodes have a budget apart from the clients', so uploads cannot wait for each other. Small calls have their own, so pings and reads do not wait behind large copies.
What waits for one disk, the node's own too, shrinks with the budget. The node took 115 MiB. Repair has more third copies to make for a slow disk. A sender's bound is still for each slow peer.

**Test.** The scenario of this name.
