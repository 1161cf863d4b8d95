# A bucket was swept by a node that did not know its files

**How it showed.** A node with S3 started on an empty or unmounted disk, or with another genesis, or a second file system was given the same bucket.
Its sweep found nothing live, and deleted every block. Separately, a sweep that had been paused for two rounds deleted a block that had been saved again meanwhile.
Reviewers of the servers' storage and of disks and buckets found this bug at commit 17496af.

**Cause.** Nothing in the bucket said whose blocks it held. And a paused sweep relied on marks of use that another node had cleared since.

**Fix.** Nodes record their file system and head in the bucket, before their first use of a block, every ten seconds and when they stop (`blocks/owner.go`). A sweep first lists those
records, and fails unless its own ledger holds them all. A node removes only records that its own newer one replaces, so two histories stop each other's sweeps and neither loses a block.

Before a sweep clears marks, it writes the date of the newest of them. A sweep that has deleted a block puts it back if marks that it would have heeded may be gone.
It also no longer removes another node's copy from the trash, which a paused node needs for that.

**Tests.** `TestAFileSystemDoesNotSweepAnothersBucket`, `TestANodeWithAnOldDiskDoesNotSweepItsBucket` and `TestAPausedSweepSparesABlockThatWasUsedMeanwhile`.

**Cost.** The bucket has two new folders, `history/` and `cleared/`. A busy node makes about three more requests in ten seconds, and one more for each block that it frees.
After a restore or a rollback, nothing is freed until an operator deletes the old record. A node that dies in mid-sweep may leave up to four blocks in the trash until it sweeps their parts again.
A bucket that older programs filled is guarded once a node of this one has run for ten seconds. A copy of a disk from the last ten seconds before a crash may pass for the present one.
