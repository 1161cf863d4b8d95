# The switch to S3 uploaded blocks again and again

**How it showed.** In two independent tests, nodes that were given S3 under load were not ready for 47 s and over 90 s. In an earlier one the switch was not seen to finish. Nobody kept those runs, so this cause was found by reading, and may not be the only one.

**Cause.** A node with S3 drops what it has uploaded. To the repair of those without, it then lacks all its blocks, so each round sent them again, and each restart begins a round. A restarted node waits for those uploads.

**Fix** (`blocks/mend.go`). A node without S3 first asks which of the blocks are in the store. It keeps its own copies.

The receipts of uploads also outlived a rebuild, which numbers the log anew. During an outage of the store they could then have excused a block that had been freed and saved again. They now go with their log. That was found by reading too.

**Tests.** `TestANodeWithoutS3DoesNotSendBackWhatAnotherHasUploaded`, `TestTheReceiptsOfUploadsGoWithTheirLog`, and the scenario `the-switch-to-s3-ends-under-load`.

**Cost.** One more small call for each batch of blocks that a node lacks, and with S3 a `HEAD` for each block.
