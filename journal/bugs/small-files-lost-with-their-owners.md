# Small files were lost with their owners

**How it showed.** Three nodes of eight were cut off, or full, while people saved small files. When they came back, one file in 56
was gone for good. The same happened when three nodes were added at once, and to every small file that a draining node took
before its successor had started. No disk had failed.
Reviewers of the servers' storage and of disks and buckets found this bug at commit 17496af.

**Cause.** A small block travels in the Raft log. Only its three owners wrote it, or a stand-in for an owner that was known to be down.
The other nodes took "not known to be down" for "has kept it", and cut their logs. Owners that later caught up by a snapshot never saw the block.

**Fix.** Every node now holds such a block in memory until its next checkpoint (`blocks/confirm.go`). It then asks the owners, and lets go only
if two have synced the block, or one has moved it to the object store. If they do not say so within half a second, it writes the block
to its own disk, and repair hands it over as any surplus copy. The log is never cut beyond a checkpoint, so it is never cut on a guess.

**Tests.** `TestCarriedBlocksOutliveOwnersThatMissTheirEntry`, `TestCarriedBlocksOutliveOwnersThatCannotWriteThem` and `TestADrainingNodeKeepsCarriedBlocksUntilItsSuccessorHasThem`, and with real processes
the scenario `draining-node-keeps-no-small-file`. The first two replace three slow scripts that depended on timing, and demand two copies where those demanded one.
The tests' helper `keep` used to sync each node before the next had the entry. It now gives the entry to all of them first, as a cluster does.

**Cost.** With more than three nodes, each checkpoint makes one call to each other node, which may have to sync a pack for it. A node holds about two
seconds of small blocks in memory. While owners are away, checkpoints are up to half a second later, and other nodes store their blocks. Saves wait for none of this.
