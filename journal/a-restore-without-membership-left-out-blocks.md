# A restore without membership files left out blocks

**How it showed.** Three of eight nodes were retired after a backup. The other five lost all but their keys, and were restored with no warning. About one file in fifty was then on no node.
[An earlier fix](a-restore-left-out-retired-nodes-blocks.md), for a find of a tester of the operator's tools, had left this case open.

**Cause.** Only the `membership` file says who was retired. Without it a node took just its share under the backup's policy.

**Fix** (`internal/node/backup/restore.go`). A node that has not run since it lost that file takes all blocks, and repair hands over those of others.
If they would take over three quarters of its free space, it refuses before it copies any. A large cluster must still be restored, so `--own-share` has it take only its share, as before.

**Test.** The scenario `restore-without-membership-leaves-out-retired-nodes-blocks`.

**Cost.** In a cluster of over three nodes such a restore copies more: thirteen times as much among forty, unless the operator gives the flag. Formats and the protocol are the same.

## What is left

A `membership` file that was copied before the nodes were retired is the same as the present one of a cluster that has retired none.
A node could only be safe from that by always taking all blocks, for which the nodes of a large cluster have no room. The guide says to remove the file on one node.
`restore-with-old-membership-leaves-out-retired-nodes-blocks` is marked as expected to fail.
