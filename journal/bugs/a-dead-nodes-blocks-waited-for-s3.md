# A dead node's blocks got no new copy while S3 was down

Date: 2027-01-09. Status: fixed.

Found by an independent test of S3.

**Cause.** With S3, uploading takes the place of repair.

**Fix.** If a pass of uploads fails while a node is dead, the blocks are repaired among the disks. Doing so after every failure would have a node that alone is cut from the store send its blocks again and again.

**Test.** `TestADeadNodesBlocksAreCopiedWhileS3IsDown`.
