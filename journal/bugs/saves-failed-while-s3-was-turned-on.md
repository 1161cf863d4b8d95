# Large saves failed while S3 was being turned on

**How it showed.** While some nodes had `[s3]` and others had not, about one large save in seven failed as void. Nothing was lost.
A tester of the operator's tools found this bug.

**Cause.** A client uploads each block to one of its owners, and an owner with S3 puts it only there. Before an update is ordered, the node of its session
looks for its blocks. A node without S3 looked only on the nodes' disks.

**Fix** (`Lost` in `internal/server/blocks/missing.go`). Before such a node calls a block lost, it asks whether another node has S3. If one has, it reads the block through the others and stores it on two disks.
Taking that node's word would be cheaper. But if only one node was given `[s3]`, by mistake, the saved file would be unreadable once that node was removed.

**Test.** `TestANodeWithoutS3FindsAnUpdatesBlocksThatAreOnlyThere`.

**Cost.** While the nodes differ, some blocks travel twice. In a cluster with no S3, an update that lacks blocks costs one more small call to each node, which can take two seconds if one has just fallen silent.

**Limit.** A save whose session is on a node with S3 still leaves its blocks only there. So [the last node with S3 does not drain](the-last-node-with-s3-took-its-blocks-along.md) until another has it.
