# The log's spare file took the last of a disk

**How it showed.** With 6 MB free, one record of ten bytes left none. That includes the 2 MiB that are kept for administrators, and the room for the ledger's checkpoints.
A [reviewer of the fixes for storage](../reviews/reviewing-storage.md) suspected this bug, and a [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) reproduced it.

**The cause.** The log fills its next file of 8 MB with zeros beforehand, which makes syncs faster. It did so whatever was left.

**The fix.** It makes no such file while less than 16 MB is free, and lets the next one grow record by record.

**The test.** `TestASpareDoesNotTakeTheLastOfADisk`, which needs root.

**The cost.** Slower syncs on such a disk.
