# A sweep freed a file whose index was away

**How it showed.** For a few seconds an object store gave wrong bytes. A single node's sweep then deleted 5 of the 13 blocks of a present file, and went on. When the store was well again the file was lost.
A pack that is moved aside for a while, as a node advises when it cannot read one, has the same effect.
A [reviewer of the fixes for storage](../reviews/reviewing-storage.md) found this bug.

**Cause.** The collector took an index block that no node could give for one that had expired, and so did not mark the blocks below it.

**Fix.** If any index is missing, the collector goes over the versions that clients may still ask for: those in snapshots, and all from the horizon on. If one of theirs is missing, it gives up the sweep
and says why (`collect/sweep.go`). At first it went over the present files alone, so a version that was only in a snapshot or in the history could still be lost.

**Tests.** `TestASweepSparesAFileWhoseIndexCannotBeRead` and `TestASweepSparesASnapshotWhoseIndexCannotBeRead`.

**Cost.** A large version whose index is lost for good stops the freeing of blocks until it has expired and is in no snapshot. The round counts as failed meanwhile, and `check` names the file if it is a present one.
A round that misses an expired index reads the other indexes twice, and rebuilds each snapshot from its checkpoint, one at a time. It may fail once if another node frees an index meanwhile.
