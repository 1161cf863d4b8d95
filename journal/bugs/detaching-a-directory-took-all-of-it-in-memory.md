# Detaching a directory took all of it in memory

Date: 2027-01-09. Status: fixed.

**Found by** a review of the code. A node that fetches history below one of its checkpoints first writes each changed directory anew there. A large one could take it past its memory.

**Cause.** `Ledger.detach` put the whole layer into one of Pebble's batches, since readers must see all of it or none. The checkpoints of a replay did the same with a layer that had become wasteful.

**Fix.** A large layer is written to a table, which Pebble takes in at once. A small one has a batch of its own. A replay writes only the changes where a full layer would take its batch past 8 MB, which makes those old states slower to read.

**Test.** `TestALargeDirectoryIsDetachedWithNoBatch`, which was seen to fail without the table.
