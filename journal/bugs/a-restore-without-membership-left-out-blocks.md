# A restore without membership files left out blocks

**How it showed.** Three of eight nodes were retired after a backup. The other five lost all but their keys, and were restored with no warning. About one file in fifty was then on no node.
[An earlier fix](a-restore-left-out-retired-nodes-blocks.md), for a find of a tester of the operator's tools, had left this case open.

**Cause.** Only the `membership` file says who was retired. Without it a node took just its share under the backup's policy.

**Fix** (`internal/server/backup/restore.go`). A node that has not run since it lost that file takes all blocks, and repair hands over those of others.
If they would take over three quarters of its free space, it refuses before it copies any. A large cluster must still be restored, so `--own-share` has it take only its share, as before.

**Test.** The scenario `restore-without-membership-leaves-out-retired-nodes-blocks`.

**Cost.** In a cluster of over three nodes such a restore copies more: thirteen times as much among forty, unless the operator gives the flag. Formats and the protocol are the same.

## Old membership files

That fix left a case open. A `membership` file that was copied before the nodes were retired is the same as the present one of a cluster that has retired none, so the blocks were left out again.

Now every restore takes all blocks, or refuses for want of room, unless it is given `--own-share`. The scenario is `restore-with-old-membership-leaves-out-retired-nodes-blocks`.
Two scenarios that test how shares are chosen and kept now give that flag, so that they test what they did before.

The cost above now falls on every restore of over three nodes. With S3, each node may also upload all that it took. A script that restores a large cluster needs the flag on all nodes but one, or on all if at most two are gone.
