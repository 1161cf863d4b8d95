# The sweeps that a purge waits for

**The problem.** A purge signs the roots of a file's versions, and [cannot name one that has expired](bugs/a-purge-left-refused-saves.md). Only a sweep frees that. While sweeps failed, `purge` exited with 0, and a device that had looked the version up could still read it.

**The decision.** Each node says in its status up to which size of the history it has freed what was replaced. `purge` erases what it can name, and then fails unless every node has come as far as the horizon.
That is the servers' own word, which is enough: a dishonest one can keep the ciphertext anyway.

**"A sweep has finished since the horizon moved" was the first try, and is false** in five ways. The first two were found by reading the version back after the purge had succeeded, and the others by reading the code.

| why the version stayed | what is done now |
| --- | --- |
| A sweep spares what was used lately, on S3 with six seconds more. | A node notes the history's size at each round, and goes by the size that it had by then. |
| While the horizon is warm, the ledger keeps all from the checkpoint before it, and sweeps kept those files. | A node claims only that checkpoint. Once the horizon is at rest, it sweeps by the states that clients may ask for, and the recent scratch files. |
| The caches of other nodes kept it, in memory and with S3 on disk. | Each sweep clears the first, and drops garbage from the second. |
| A restart brings back freed blocks whose packs were not rewritten, and takes them for new. | A sweep overwrites them. It counts no time before the restart. |
| When retention grows, the next round may be a day away, or never come. | Rounds keep their old pace until they have caught up, and spare all that was used after the horizon. Sparing only what was used after the change made an open upload void, since its client goes by the new period at once. |

Sweeping by the served states in every round would be simpler. It was not tried, since it reads the whole tree a second time, and with a retention of more than five minutes the horizon is cold, where sweeps are exact already.

**The second try was false too.** A review of the changed tests would not accept the first two rows as limits, and an independent test of purges found the next three. Two more were found while fixing those, and the last by a test that failed 6 runs of 24 under load, and then none of 48.

| why the version stayed, or the purge failed | what is done now |
| --- | --- |
| The figure fell to 0 at a restart, but a purge that had succeeded was not taken back, and the node served the version again. | A sweep puts zeros over each dropped record, and takes it out of the pack's table. |
| The ledger keeps the way to a snapshot from the checkpoint before it, and sweeps kept those files. | They walk the snapshot's own state. |
| A log that a rebuild had set aside kept its small blocks for ever. | Sweeps blank those that are not live. Setting a log aside drops the figure. |
| The trash of `2f4f95cf` stays in a bucket for a day, and readers can get it. | A sweep that leaves garbage there does not count. Deleting it would let that release's late delete take a block that was saved again. |
| With `retention forever` no round came after a restart, so `purge` failed for ever. | The figure is stored, and rounds go on once anything has expired. So clients keep their uploads alive under any retention. |
| A snapshot was removed after the sweep. No purge could name its versions, and the figure still stood. | The figure falls to that snapshot's size until the next sweep. |
| A node that has yet to sweep can send garbage to one that has. | The figure is dropped when a block arrives that was last used before the sweep's cut. |
| Repair's questions count as uses, and ages travel in whole seconds, so each hop made a block up to a second newer. Rounds that keep their old pace have no slack for that. | A node that keeps its own copy adds three seconds to the age. |

**Why overwrite.** Rewriting every pack that has garbage would copy up to all blocks in each round, and doing so only for a purge would need a new call and could take hours.
Zeros cost one write of the garbage that compaction leaves, which is under a quarter of a pack, and one sync for each such pack. A list of dropped names would keep the bytes.
The table is deleted first and written last: one that outlived a crash would have the node say that it has a block which is zeros. A file system that copies on write keeps the old bytes in its free space, as it does after a rewrite.

**The cost.** A round reads the tree of each expired snapshot that is not cold, or has a copy, skipping the directories that they share. None of this was timed.

**What is left.** The present Raft log is cut only when the list of purged versions grows. A `purge` that finds nothing new to erase leaves an expired small version in it, where no client can get it.
Cutting it at each round would make every node that was down take a snapshot.

**Tests.** `TestAPurgeErasesAVersionThatHasExpired`, `TestAPurgeSucceedsOnlyWhileEveryNodeHasFreedWhatExpired`, `TestSweepsLeaveNoGarbageInAnyCache`,
`TestARestartBringsBackNoVersionThatHadExpired`, `TestWipedBlocksStayAwayAndNoCrashListsOne`, `TestASnapshotKeepsNoVersionThatWasReplacedJustBeforeIt`, `TestAPurgeWaitsForWhatOnlyARemovedSnapshotHad`,
`TestRepairMakesNoBlockLookNewer`, `TestASweepSaysIfAnEarlierReleasesTrashKeepsGarbage`, `TestANodeClaimsASweepOnlyWhileNoGarbageIsLeftOrHasArrived`, `purge-leaves-an-expired-version-in-a-log-that-was-set-aside`, `purge-fails-for-ever-with-retention-forever` and `purge-succeeds-while-a-node-may-hold-an-expired-version`.
`TestThePastUnderRandomRules` showed that scratch directories needed the exact sweep too.
