# A large layer had to fit in one batch

Date: 2027-01-09. Status: fixed.

Found by a review of the code against the systems that it uses. A directory of millions of files would have taken a node past its memory at a checkpoint, or made Pebble panic at 4 GiB. That was read, and not run.

**Cause.** A checkpoint was one batch, with each directory's whole new layer.

**Fix.** Beyond 8 MiB, pages are written ahead of the batch. Nobody reads a layer above the last checkpoint, and a marker has them removed after a failure or a crash, as for a fetched state.
A node that fetches a state or its history still holds one directory in memory.

**Tests.** `TestALargeLayerIsNotHeldInOneBatch`.
