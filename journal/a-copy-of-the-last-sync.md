# A copy of the last sync

Date: 2027-01-10. Status: current.

**The problem.** A sole node confirmed a save and crashed, and two bits of that record rotted. The node took it for a torn write, started without the save, and said nothing.
Only a later record proves that a bad one had been synced. [Mending one bit](bugs/a-flipped-bit-passed-for-a-torn-write.md) left all other damage.

| option | keeps the save | syncs | why not |
| --- | --- | ---: | --- |
| A small record after each save | no, it names the damage | 2 | twice the wait, and the save is still gone |
| Each record twice in a row | unless a sector fails | 1 | small records share a sector with their copies |
| A copy just behind the record | yes | 1 | the next record is written over it, so a torn write no longer leaves zeros, which `unflip` relies on |
| A second file | yes | 2, side by side | purges and the deletion of segments must reach it too |
| **A copy at the far end of the segment** | yes | 1 | chosen |

Only the chosen one was built. Each sync writes its records a second time, from 7 MiB on in the same file, over the previous copy. Opening puts a whole copy back before it reads anything.
A crash that tears both was never confirmed. The copy covers every record since the sync before, since damage to an earlier one would also cut the log.
Only a node that is the sole voter, or about to be, writes it. Others get the record back from their peers.

**Cost.** A sole node writes its log's bytes twice. `BenchmarkAlone/nodes=1` had a median of 0.12 and 0.14 ms with the copy, and 0.21 and 0.23 ms without: the noise of a shared machine was larger than the difference.

**What is left.** Damage to an earlier sync is named, as before, and not mended. Damage to both a record and its copy passes for a torn write.

**Tests.** `TestACopyOutlastsAnyDamageToTheLastSync`, the simulation's `TestASoleVoterLosesNoEntryToRotInItsLastRecord`, and `sole-node-keeps-its-last-save-through-rot`. The last two were seen to fail without the copy.
