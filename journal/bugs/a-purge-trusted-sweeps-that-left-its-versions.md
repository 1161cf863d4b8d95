# With S3, a purge trusted sweeps that had left its versions

**How it showed.** An independent test of the operator's tools found three ways in which `purge` exited with 0 while expired versions were in the bucket:

1. A node without `[s3]` had its parts of the bucket like any other, and nobody swept them.
2. A node that had been down was removed. The others' word did not cover the parts that they took over.
3. Versions waited on the disks during an outage of the store, and expired. Their uploads then marked them as just used, so the sweep spared them.

While the bucket was full, such versions also never left the disks.

**Cause.** A node's word, that it has freed all that expired before some size, did not say what it had looked at.

**Fix.**

- A node passes over each other that has never shown the same store, when it works out its parts.
- Its record has those parts (`gc/swept.go`), and holds only while it has no others. It then makes a round within a minute, by the record's own cut-off. That is as safe as it was, since the fence of that sweep still stands.
- A late upload's mark states the block's true last use. The store's own date still keeps the block for a period. A sweep that spares such garbage, and the node that uploaded it, give no word for the sizes that it may belong to (`blocks/late.go`). Counting every spared block would have kept a busy cluster from ever giving one.
- A sweep frees the garbage that waits on the disks.

**Tests.** `TestANodeClaimsASweepOnlyWhileNoGarbageIsLeftOrHasArrived`, `TestASweepTellsOfGarbageThatItSparesForALateUpload`, `TestNodesWithS3SweepThePartsOfOneWithout`, `TestGarbageLeavesTheDiskThoughTheStoreTakesNoBlock`, and the scenarios `bucket-is-not-swept-for-a-node-without-s3`, `purge-succeeds-once-the-node-that-should-sweep-the-bucket-is-removed`, `purge-succeeds-while-late-uploads-keep-expired-versions` and `full-bucket-keeps-removed-files-on-the-disks`.

**Cost.** After a long outage of the store, or once S3 has been turned on, a purge waits for up to two more rounds. Each node with S3 makes one more round after the upgrade.
