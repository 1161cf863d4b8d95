# A read that failed was taken for damage

**How it showed.** On a single node, reads of one pack failed with EIO for a few seconds. Garbage collection then deleted a live file, though no byte was damaged.
And the last node of a cluster set its only ledger aside after one such error at its start.
A reviewer of the servers' storage found this bug at commit 17496af.

**Cause.** Any error from a read dropped the block from the index, so the node denied having it. The collector took the file's missing index block for expired, and freed
all below it. Compaction dropped such blocks too, and a pack that could not be opened was left out without a word. The ledger counted EIO as damage.

**Fix.** A copy is dropped only when wrong bytes have been read. After an error of the disk the block stays, reads of it fail with that error and are no denial, and so the sweep gives up.
The node also stops counting that copy until it can be read, so that repair sends a new one. Compaction leaves such a pack alone. A node that cannot read a pack or its ledger
as it starts now exits with the reason.

**Tests.** `TestAReadThatFailsIsNeitherAbsenceNorDamage`, `TestACopyThatStaysUnreadableIsReplaced`, and the scenarios `passing-read-error-makes-the-sweep-free-a-live-file` and `last-node-throws-its-ledger-aside`.

**Cost.** If such an error lasts, an operator has to move the pack aside, or replace the disk, before the node starts.
