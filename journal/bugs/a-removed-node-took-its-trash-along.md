# Removing a node lost a saved block that waited in its trash

**How it showed.** A slow stream was saved just as a sweep of a nearly full bucket deleted its first blocks, and the bucket had no room to take them back.
They waited in [the sweeping node's trash](a-full-bucket-was-never-collected.md). `node remove` of that node succeeded, and the file was lost. A tester of that fix found this bug.

**Cause.** A node called itself drained without looking in its trash, and no other node had a copy of what was there.

**Fix** (`internal/server/blocks/trash.go`, `stats.go`). A node is drained only once its trash is empty, and a node that is leaving puts nothing more there.
If the bucket refuses a block from the trash, the node gives the block's other owners copies, which they upload as they do small blocks.

**Tests.** `TestANodeWithABlockInItsTrashIsNotDrained`, `TestADrainedNodeMovesNoBlockToItsTrash` and `TestABlockInATrashOutlivesItsNode`.

**Cost.** A node with such a block, or a copy of one, cannot be drained until the bucket has room. The block is on one disk alone from its deletion until the sweep has ended
and the node next tries to put it back.
