# A backup looked for the nodes at their first addresses

**How it showed.** After every node had been moved as the guide says, `node backup` failed with "no node gave its ledger". A tester of the operator's tools found this bug.

**Cause.** A backup took the nodes from the `join` line or the genesis, and never from the `membership` file. So it also asked nodes that had been removed.

**Fix** (`internal/ops/serve/backup.go`). It asks the nodes that the node itself would, and no removed one.

**Test.** The scenario `backup-fails-after-nodes-have-moved`.

**Cost.** A backup now fails, and says what to do, if that node's `membership` file is damaged.
