# A bucket that had reached its quota was never collected

**How it showed.** Saves filled a bucket to its quota. All files were removed and expired, and yet no room came back, so every large save went on failing.
A tester of the servers found this bug.

**Cause.** A sweep [copies a block to the trash](../sweeping-blocks.md) before it deletes it, and that needs room. The first refusal ended the sweep, in every round.
A bucket that is over its quota also refuses the empty objects with which a sweep reads the store's clock and announces the clearing of marks.

**Fix** (`internal/server/blocks/bucket/sweep.go`, `internal/server/blocks/trash.go`). If the bucket has no room, the copy goes to a trash on the sweeping node's disk.
Should the sweep fail or die, readers find the block there, and the node puts it back as soon as the bucket takes it. The store's clock is then read from the `Date` header of an answer,
and old marks wait for a later sweep. A reserve in the bucket would not do: uploads could take it as soon as it was freed, and a quota can be lowered.

**Tests.** `TestASweepFreesABucketThatIsAtOrOverItsQuota` and `TestABlockThatIsUsedWhileAFullBucketIsSweptIsKept`. They use the store in memory; this has not been run against Ceph's quotas.

**Cost.** Until there is room, each block is downloaded and written to disk before it is deleted. A block that is used again just while it is deleted, and that the bucket
then refuses to take back, waits [on the nodes' disks](a-removed-node-took-its-trash-along.md) until there is room. Nodes have one more folder, `blocks/trash`, which earlier programs do not read.
