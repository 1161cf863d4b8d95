# A restored copy swept an idle cluster's bucket

Date: 2027-01-09. Status: fixed.

Found by an independent test of S3. A backup was restored as a drill, with the original's prefix, and freed blocks that the original needed.

**Cause.** The copy took the original's record for an old one of its own, and removed it. An idle cluster never wrote its record again.

**Fix.** A record names its cluster's id. Another cluster's record stops sweeps and purges in the bucket until the operator deletes it.
At first it did so only until it was a minute old. But an original that is stopped looks just like one that is lost, so only a person can tell.

Nodes that restore one backup each draw an id, and may upload before they agree on one. Their records would then stop their own cluster. So a node that has not yet been ready records no id, and only its head counts.

**Cost.** Every restore or rebuild under the old prefix needs that step, which both commands mention. Until then the bucket grows, keeps purged blocks, and `forkguard_node_collection_failing` is 1.
So does, once, a cluster that was restored or rebuilt under c5aac43, as an independent test showed: its last record has no id, and so looks just like its original's.

**Tests.** `restored-copy-sweeps-the-bucket-of-an-idle-cluster`. `TestARestoredCopySparesTheBucketOfAStoppedOriginal` and `TestAnIDThatNeverServedStopsNoSweep` each fail without their part.
