# The last node with S3 took its blocks along

**How it showed.** One node of four had `[s3]`, and blocks were saved through it. It reported itself as drained, which is what `node remove` waits for, though no other node could read those blocks.
The author of [an earlier fix](saves-failed-while-s3-was-turned-on.md) saw this in the code, and a test of the block stores then showed it.

**Cause.** A node was drained once its disk was empty. With S3 it empties its disk into the bucket, and it never asked whether another node could read that.

**Fix** (`drained` in `internal/server/blocks/stats.go`). A node with S3 is drained only once an active node has said that it has S3 too, under the present list of nodes. Until then `cluster status` says what it waits for.

**Test.** `TestTheLastNodeWithS3IsNotDrainedUntilAnotherHasIt`.

**Cost.** A drain with S3 can take two seconds longer. It does not end while all the active nodes run a program that is too old to name its store. Formats and the protocol are the same.

## What is left

If that node is down, `node remove` goes by the word of the others, and they do not know that it had S3 (`TestNobodyMakesUpForTheLastNodeWithS3WhileItIsDown`, expected to fail).
They would have to record that durably, and no such fix has been tried. The blocks stay in the bucket, so giving the same `[s3]` to the other nodes makes them readable again.

Any bucket counts, so that a node with a wrong one can still be removed. If just two nodes have S3 and they differ, both [report that](a-node-with-another-prefix-took-blocks-with-it.md), and either can drain.
