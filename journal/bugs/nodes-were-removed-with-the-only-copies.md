# Nodes were removed with the only copies of some blocks

**How it showed.** An operator stopped three nodes of seven and ran `node remove` for each. All three commands succeeded, and 9 files of 300 were gone.
A reviewer of disks and buckets suspected this bug, and a [reviewer of the fixes for storage](../reviews/reviewing-storage.md) reproduced it.

**Cause.** `node remove` drained only a node that was up. One that was down it shut out at once, without asking where else its blocks were.

**Fix.** It now sets that node draining too, and waits until every other node has ended a round of repair without it (`Store.MadeUpFor`). One of those must have been
refilled in full, or they may all be new, and the node that is down may be the only one that ever had the blocks. If a second node is down the command refuses, since no running node
knows of a block that is on those two alone. `--force` skips all this, as before.

**Tests.** The scenario `removing-nodes-that-are-down-loses-files`, `TestADeadNodeIsMadeUpForOnlyOnceItsBlocksHaveAllTheirCopies`,
`TestNewNodesAreNotRefilledWithoutTheOneThatHasTheBlocks` and `TestANodeThatIsDownIsRemovedOnlyOnceTheOthersHaveItsBlocks`.

**Cost.** Removing a dead node takes a round of repair. It takes `--force` if two are dead, or if every other node has restarted since it died.
A node's status has two more fields, so clients and nodes must be upgraded together.
