# Undoing a rebuild from a backup lost files

**How it showed.** An independent test of the operator's tools rebuilt nodes with further disks from a backup, and later put the old `data/` back, as the manual allows. All that had been saved after the backup was gone. Such a rebuild also refused a node whose room was on its further disks.

**Cause.** Only `node restore` knew of those disks, and only of its own node's. Nothing tied a disk's blocks to a history, so the restored one freed them as garbage. A node that was started empty beside a restored cluster did the same, and so did one whose disks are given by a flag.

**Fix** (`blocks/disks/origin.go`). A cluster has an **origin**: the last restore in the history that it has kept. A rebuild from survivors passes that of its source on. A disk records the origin of its blocks, and stays out under any other, with the way on in `cluster status`.
That is checked where disks are opened, which every way passes. A restore and a rebuild also share their settings, so both refuse early and fill the disks.

| option | why not |
| --- | --- |
| The command asks the other nodes about their disks | It misses a node that joins later. |
| Refuse a disk whenever the cluster's id differs | Survivors whose `data/` was lost may have the only copies there. |
| Move the old blocks aside unasked | They would fill the disk unseen, and no purge would reach them. |

A node that changes its cluster and keeps its blocks takes its disks over, as for a sibling's id or in `node rejoin`. At first it remembered only one such origin. An independent test of this fix found that a restored voter which changed its id twice then refused its own disks, and so did nodes that `250a4590` had restored. It now keeps them all. The origin travels as an even number after the cluster's former ids, which are all odd.

**Tests.** `TestARestoredNodeKeepsItsDisksThroughAnyChangesOfID`, `TestADiskWithTheBlocksOfAnotherOriginStaysOutAndWhole`, `TestOnlyAPlanFromABackupHasANewOrigin`, and the scenarios `restored-node-that-changes-its-id-twice-loses-its-disks`, `undoing-a-rebuild-from-a-backup-loses-files` and `rebuild-from-a-backup-ignores-the-further-disks`.

**Cost.** Going back to a backup now takes a step for each further disk. A restore that an earlier release made has no origin.
