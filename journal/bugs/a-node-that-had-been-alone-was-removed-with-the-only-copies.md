# A node that had been alone was removed with the only copies

**How it showed.** A cluster with one active node was growing, and that node crashed while it sent the new ones their blocks. `node remove`, with no `--force`, shut it out for good, and most files were lost.
A tester of the operator's tools found this bug.

**Cause.** [The earlier fix](nodes-were-removed-with-the-only-copies.md) was content if any other node had been refilled. That could be a drained one, which holds nothing, or one that holds only its own share.

**Fix** (`isDispensable` in `internal/cli/policy_nodes.go`). Only an active node counts. And of the nodes that were added after the one that is down, all but one must have been refilled.
Each block has two owners besides it, and one of those is then refilled, or is older and is taken to have run before. An older one that was emptied or undrained holds the removal up until it has been refilled.

**Cases that the first fix missed.** It asked nothing of the newer nodes if an older one was active. Two testers of it lost over half of the files in that way: one with an older node that had been drained and undrained,
and one with an older node on a new disk. Either held only its own share. That exception is gone.

**Test.** `TestANodeThatMayHaveBeenAloneIsNotRemovedWhileItMayHaveTheOnlyCopies`.

**Cost.** Removing a node that is down takes `--force` if two that have higher numbers or are draining have been added or restarted since it went down, since the command cannot tell a restarted node from a new one.
Until then it waits, and ends at its timeout. So remove a dead node before a rolling restart.

## What is left

Numbers give the order in which nodes were added, and not that in which they first ran. A third tester added two nodes and left them off, replaced the first node's disk, crashed a later node, and only then started the two.
`node remove` succeeded, and 9 to 16 of 100 files were lost (`remove-discards-the-only-copies-beside-late-starters`, expected to fail).

Counting every node that has not been refilled would close that. But it would also refuse a removal after two older nodes have merely restarted, which `removing-nodes-that-are-down-loses-files` demands.
A full fix has each node record on its disk that it has once been refilled, and report that. It was not tried, as this case was found in the last check.
