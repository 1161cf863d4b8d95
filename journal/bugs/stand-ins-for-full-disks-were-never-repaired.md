# Copies that stood in for full disks were never repaired

**How it showed.** Two of five nodes were full. Saves succeeded, since other nodes stood in. The three others then got new disks one at a time, each only once the one before passed `/readyz`. Saved files were lost.
A tester of the core promises found this bug.

**Cause.** Repair sent a block only to its owners, and passed over only dead ones. Nobody gave a stand-in its copy back, so a block with two full owners was left with one copy, and then with none.

**Fix** (`settle` in `internal/server/blocks/repair.go`). For each node that lacks a block and does not take it, repair turns to the next in rank, as a save does. A node that refills waits for those copies too.

**Test.** `TestDisksCanBeReplacedInTurnWhileTwoOthersAreFull`.

**Cost.** While a node is full, the others keep three copies of its new blocks where they often kept two, so they fill sooner. They hand those over once it has room.
Formats and the protocol are the same.
