# Breaking what nodes store

Date: 2027-01-08. Status: current.

[Parcels](../parcels-in-the-log.md), [paging](../paging-the-tree.md), [cold history](../history-in-three-copies.md) and [purging](../purging.md) were written side by side.
This check ran them together, on real processes with honest servers. Random faults found nothing. All five bugs came from asking what happens *after* a loss or a rebuild.

## Found

| bug | cause | fix |
| --- | --- | --- |
| A backup after the loss of a cold block cost every snapshot that the folder had held. | Old states are undone from later ones, so the new ledger could show none, and it replaced the old. | The last whole ledger stays beside it. Refusing the backup would have left new files without one. |
| Lost warm epochs never expired, and no block was ever freed again. | A cold snapshot keeps the chain, and so all warm history from its end, and no run could pass the hole. | A bridge: a run without epochs, made by comparing the states at the hole's ends. Only letting sweeps go on would have left every ledger growing. |
| A lone user's history stayed in every ledger after it had expired. | The same snapshot, and nobody vouched. | What has expired may become cold. |
| One bad table stopped the only node for good, or cost all its snapshots. | Hashes, headers and directories used to be made again from the epochs. Those were cold now, and a damaged ledger read no blocks. | It reads those on its own disk, and its successor may replay from the genesis. |
| A purged file stayed on 8 of 17 nodes. | An earlier rebuild had set their logs aside. | The blocks are blanked in place. Deleting those logs could lose the only copy of a save. |

The first fix of the damaged table passed its test and still failed on a real node: the genesis is in no run as an epoch.

## Not found

All runs had 16 KB for each tree, and history that was cold after 1 s. The load average was 120 to 340 on 32 cores.

| run | result |
| --- | --- |
| recorder, `parcels`, seed 9101; `parcel-zones`, seed 9102; 150 s each | all held, in 10,988 and 5,889 saves |
| 3, 4 and 16 nodes for 150 s: kills, empty and old disks, stale pages, bad tables, with purges, backups and reads of the past, then a restore. The 3 had a retention of 10 s, and the 4 began on 0def61c. | no wrong answer |
| the same on 3 nodes from ee36c88, with 6 s and no purges | one `log` of a path that came and went found no version since the horizon, which the script had not allowed for |
| 17 nodes: learners paused, all killed, a rebuild from three; then voters killed in pairs, and two nodes removed | all 388 confirmed trees were whole |
| one, two and three of three disks full, each with a purge and a crash | all 156 confirmed trees were whole |

## Left

- All cold states rest on the first warm one. If every node loses a directory of that state, it is lost in all snapshots too.
- The only node cannot use cold history that is in S3 to replace a damaged ledger.
- While any history is lost, `purge` fails, since it needs the path's whole log.
- By reading: `node rejoin` sets a log aside without making its parcels durable. A rebuild from learners alone can then lack the last small files.

**A second reading.** `ledger.whole` was kept only if a cold block was missing. A ledger that had every block but not the first warm state, from which all cold ones are undone, still replaced the whole backup.
It now counts as lacking cold history (`TestABackupThatLacksTheFirstWarmStateKeepsTheWholeOne`). Reading the bridge found nothing.
