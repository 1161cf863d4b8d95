# On full disks, turns lapsed at no charge

**How it showed.** A writer of a protected directory asked for the longest turn on a full disk, and did nothing with it. That cost her a few hundred bytes of her allowance.
The node then made up to 4,096 epochs so that the turn would lapse, and she could go on at once.
A [reviewer of the fixes for storage](../reviews/reviewing-storage.md) suspected this bug, and a [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) reproduced it.

**The cause.** Those epochs are the node's own, and were charged to nobody.

**The fix.** A node charges each to the user whose turn, or whose place at the head of the queue, it waits out (`front/lapse.go`). That may take her beyond her allowance, and she then waits it off.
The debt is forgotten once there is room.

**The test.** `TestTheEpochsThatMakeATurnLapseAreChargedToItsWriter`, which needs root.

**The cost.** On full disks, a user whose device dies during its turn may have to wait, for longer the less of the reserve is left.

**What is left.** The charge comes afterwards, and a turn must still lapse. So each turn that a user has opened before she is over her allowance can take about 1 MB more.
