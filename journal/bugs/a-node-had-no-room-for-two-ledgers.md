# A node with no room for two ledgers never catches up

This bug is open. Nothing is lost.

**How it shows.** A node is stopped while the log moves on by over 128 MB. Its ledger is larger than its free space, so the snapshot fills its disk, and it waits for ever. Its status blamed the voters.
A tester of the core promises found this bug.

**Cause.** A snapshot is written beside the old ledger, which is deleted only once the new one is whole.

**What was done.** The status now gives that reason, and the runbook says to keep that much room, or to empty the node's data. No fix was tried.
Deleting the old ledger first would bring back [a bug that lost every ledger](every-node-gave-up-its-ledger.md), and sending only the missing records needs a new protocol.

**Test.** The scenario `node-without-room-for-two-ledgers-never-catches-up` is marked as expected to fail.
