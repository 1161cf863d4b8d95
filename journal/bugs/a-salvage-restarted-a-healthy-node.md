# A salvage restarted a node that was well again

**How it showed.** A node had set its ledger aside, got a snapshot from a healthy cluster, and served. Then it dropped its clients and loaded its ledger once more.
A [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) found this bug.

**Cause.** It had begun to [make a ledger from the damaged one](every-node-gave-up-its-ledger.md#damage-to-a-nodes-own-checkpoints), and restarted its replica when that was done, even if it did not use the result.
It also began that work while a snapshot was being loaded, which takes long if the tree is large.

**Fix.** No salvage begins until the snapshot is loaded, and one that ends after that changes nothing.

**Tests.** `TestASalvageLeavesANodeAloneThatHasGotASnapshot` and `TestNoSalvageBeginsWhileASnapshotIsLoaded`.

**Cost.** None.
