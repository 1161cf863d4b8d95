# Small edits do not ride in the log

Date: 2027-01-10. Status: current. It was built, gained nothing, and was removed.

**Problem.** A synced write of 4 KB in a large file took three to four times as long as a `mkdir`. Its segment and indexes came with the update, but the node first stored them on their owners, with a sync of their packs, and only then proposed it.
[Small files](small-files.md) have long gone through the log. Indexed ones did not, since the node must look for the blocks below an index, and read that from the store.

| option | |
| --- | --- |
| Store and propose at once | An update that is ordered cannot be made void if the storing then fails. Not built |
| **Read the indexes from the request, and let the log carry them** | Built in "Let a small edit of a large file ride in the log", while their size times the number of nodes is at most 384 KB |

**The trap.** A node remembers for ten seconds which blocks it has found, so that an edit does not search the whole file. An update can pass its check and never be ordered.
Had its blocks counted as found, a second update could name them without bringing them, and the servers would be blamed for a lost file. Not to remember them at all would make each edit ask the owners about the last one's.
So they were noted when the node sees its own item in an epoch. Every node keeps an ordered item's blocks, whatever becomes of its updates.

It left out clusters with a quota, where the node asks the store for sizes, and with two zones.

**Measured** with `RANDOM_MB=512 bench/contents.sh PROGRAM random sqlite` on a quiet machine of 32 cores, three runs in turn, with and without this change alone.

| seconds | stored first | in the log |
| --- | ---: | ---: |
| 300 synced writes | 2.09, 2.34, 2.48 | 2.31, 2.33, 2.35 |
| 200 commits of SQLite in 21 MB | 7.19, 7.45, 7.96 | 7.51, 7.54, 7.71 |

**Our guess was wrong.** On a busy machine a synced write had gone from 3.6 times a `mkdir` to 1.8, in one run each. A sync takes 0.25 ms on the quiet one, and the larger entry seems to cost as much.
It may pay on disks that sync slowly. That was not measured, and does not justify a second way to check blocks.

**What stands in the way.** That script keeps its files in the root, where no lease serves. So by our count each synced write also waits for the read that [dates it](an-edit-is-dated-by-a-read.md) and for the segment that it changes,
and each commit for about a dozen lookups and locks that read. A commit takes 37 ms there, and 20 ms for a small database in a leased directory.
