# A rebuilt ledger could not be patched in its turn

**How it showed.** A ledger whose checkpoints had been [made again](every-node-gave-up-its-ledger.md#damage-to-a-nodes-own-checkpoints) got a bad bit in one of the new tables.
It gave no snapshot, and said that the damaged records were its own.
A [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) found this bug.

**Cause.** Such a table ends with the deletion of a range, whose end is the first key of the next kind and is not part of it. The code took that key for part of the gap, which then seemed to span two kinds.

**Fix.** `clone.salvage` heeds whether a table's last key belongs to it.

**Test.** `TestARebuiltLedgerCanBePatchedInItsTurn`.

**Cost.** None.
