# Correcting a prefix lost its blocks

Date: 2027-01-09. Status: fixed.

Found by an independent test of S3. The first node to get S3 had a mistyped prefix, and no other to compare it with. Once that was corrected, the files saved meanwhile read as tampering.

**Cause.** A node forgot where it had uploaded to.

**Fix.** Before its first upload it records its endpoint, bucket and prefix in `data/blocks/places`, and it looks in the former ones for a block that is nowhere else. A count puts that back. Refusing to start would also have refused a bucket that was moved on purpose.
Neither a sweep nor a purge reaches a former place, so the manual asks the operator to delete that.
It first said to do so once nothing is lost. An independent test so lost a large file: the count that copies an index calls it short, and only the next looks below it.

At first no former endpoint was contacted, and a former place's error passed for a missing block, which a reader took for tampering. That is now an error. So that it does not last for ever:

- A node records only a place that has taken a write from it, and so no endpoint that never worked.
- That write is a stamp. If the present store has it, the store has only moved, and its old endpoint is left alone.
- A bucket that no longer exists has no block.

**Cost.** The manual promised that a node contacts only its present endpoint. It may now send reads, signed with its present keys, to one that it was given before. If those keys are refused there, the block gets no answer until the operator copies it.

**Tests.** `first-node-to-get-s3-with-a-mistyped-prefix-loses-saves`. `TestCorrectingTheOnlyEndpointLosesNoBlock`, `TestAFormerPlaceThatFailsDeniesNoBlock` and `TestAStoreThatHasMovedIsNotSoughtAtItsFormerEndpoint` each fail without their part.
