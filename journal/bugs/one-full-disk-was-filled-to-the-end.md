# One full disk was filled to the end by small files

**How it showed.** One of three nodes had a smaller disk, which reached its reserve. Small saves went on, and used that up too. The node stopped serving, and did not come back when the files were removed.
A tester of the core promises found this bug.

**Cause.** An owner wrote every small block from the log, even into its reserve. That is safe only if saves are refused by then, and they are not while two other nodes have room.

**Fix** (`Keep` in `internal/server/blocks/keep.go`). A full node treats such blocks as one that does not own them does: it holds them in memory, and writes only those that two other nodes have not confirmed by its next checkpoint.
Repair brings it the rest once it has room.

**Test.** `TestAFullNodeSpendsItsReserveOnlyOnBlocksThatTheOthersLack`.

**A bug in the fix.** A tester who attacked it filled five disks of ten. A block with two full owners then had one copy, so most nodes wrote it at their checkpoints, full ones too: about 900 copies of 200 blocks.
Now the next nodes with room stand in at once for an owner that is full, and are the ones that are asked to confirm (`TestNodesWithRoomStandInAtOnceForFullOwnersOfASmallBlock`).

**Cost.** A node asks for its free space at each entry that carries blocks. In a cluster of three, small blocks have two copies while one disk is full, as large ones do.
A full node that is restarted lacks blocks that it owns, so it fails `/readyz` until it has room. That holds up a rolling restart.

**Limit.** The ledger still grows into the reserve, and so do blocks that no two nodes with room confirm. Heed the alert about a full disk.
