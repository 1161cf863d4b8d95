# A pack that could not be read counted as handed over

**How it showed.** A node could read neither the table of a pack nor its records. It told a node with a new disk that it had been sent its share, and reported no block as short of copies.
A [reviewer of the fixes for storage](../reviews/reviewing-storage.md) suspected this bug, and a [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) reproduced it.

**The cause.** The listing of a node's blocks passed over such a pack in silence.

**The fix.** The store counts those packs. A round of repair that has passed over one fulfils no request, sets `forkguard_node_blocks_unsettled`, and logs a warning. A restore fails.
With S3 that was missed at first: a pack that failed to list once, and was read a moment later, counted as uploaded. Such a pass now fails too.

**The tests.** `TestARoundThatCannotListAPackRefillsNobody`, `TestAPassThatCannotListAPackDoesNotCallItUploaded` and `TestARestoreFailsIfAPackBecomesUnreadable`.

**The cost.** While such a pack stays unreadable, the other nodes fail `/readyz` after a restart. Replace that disk.
