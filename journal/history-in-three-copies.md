# History in three copies, as an undo log

Date: 2027-01-08. Status: current.

**The problem.** Every node kept all history: about 850 bytes an update on each of 40 disks, or 34 KB. And whatever had left memory was slow, since an old state was replayed
from a checkpoint. After a million files were imported into one directory, a colleague's first `stat` took 193 s, and one file's `log` 16 to 55 s.

## Options

Only the last was built here. The first one's figure is from its own journal, and the rest is reasoning.

| | for | against |
| --- | --- | --- |
| Epochs and replaced layers in blocks (f39a399) | built once; 2.0 KB on a tree of 10,000 files | All nodes must checkpoint at the same epochs. The index has an entry for each directory, and goes through the log. States between checkpoints are still replayed. Old layers of quiet directories stay in the ledgers, and a new node can get those only by replaying the whole period. |
| [Three nodes own each day, in their ledgers](fetching-states-and-runs.md#history-in-three-copies-on-top-of-this) | no new format | A second placement, repair, count and drain. No S3. A whole tree for each stretch. |
| Copy-on-write trie pages in blocks | reads cost the logarithm of a directory's size | several KB for each update that is alone in its pages |
| **Epochs and an undo log in blocks** | No stored tree and no replay. Any node's log is the same, wherever its checkpoints are. A node keeps a few KB of index. | Every node works out the log. A lost block spoils earlier states too. |

## The design

`server/cold` and `ledger/cool.go` open with the invariants.

- **A change is stored once.** A record is needed by the states since its key's previous change. That is an interval, so the tables form an interval tree: a record rises through merges until it meets an earlier change of its key.
  A month of the peak is about six levels, so a read looks into some 30 tables, all at once.
- **A file that came and went stops rising.** So build outputs are merged once or twice, and an old state does not read a week of their removals.
- **The indexes are keys of the same log**: the vector, the place of each structure, and the removals. So they need no tables of their own.
- **To a ledger, cold is expired.** `Prune`, `Backfill` and `Lack` go by the end of the chain in place of the horizon. That also keeps each device's last results on every node.
- **The proof for letting go** is a count that finds every block whole, under the same sweep fence as an update. Unvouched history stays warm, as f39a399 had learnt.
- **Blocks are salted**, so that no user can know one's name, save it as a file, and purge it.

Of f39a399's two worries, one is gone: an entry of the log is about 150 bytes, whatever it stands for. The other is half gone. Pruning a ledger needs no block, but a lost list of files stops sweeps until it expires, as a lost index block does.

## Figures

One 32-core machine with a load average of 100 to 220, and six threads for each run. So the times are upper bounds. `BenchmarkCold` plays the peak to one ledger of a million files, with its blocks in memory.

| for one update | bytes |
| --- | ---: |
| in each cold copy | 667 to 675, in five runs of 60 to 600 s |
| in each ledger, for the epochs' hashes | 10 |
| on 40 nodes, by calculation | **2,400 to 2,425**; the aim is 2,500 |

That is at four updates an epoch. With one, the hashes alone are 1.6 KB, and the aim is missed. The warm window, about a gigabyte on each node at the peak, is not counted.
The undo log costs every node about 20 µs an update, beside applying and not in it. The node that makes the runs spends 0.12 to 0.16 cores on that and on pruning, so at ten times the peak its one goroutine for runs would be about full.

The first read of a cold state took 70 to 190 ms with a minute of history, and 260 to 580 ms with ten minutes, for 6 to 14 MB of blocks. At a load of over 400 it took up to 1.4 s.
A week was not built. It has three more levels, and a directory whose files have all changed has all of its entries read from blocks.

`BenchmarkAfterImport`, a million files in one directory, in seconds:

| | before | undo log, and hashing on all cores | parts read ahead too (two runs) |
| --- | ---: | ---: | ---: |
| first `stat`, if a second user was at work | 0.02 | 0.01 | 0.01 |
| first `stat`, if the importer was alone | 193 | | 15, 20 |
| `stat` in the state half way | 12 to 21 | 0.45 | 0.34 to 0.64 |
| `log`, up to its last version | | | 1.2 to 2.3 |
| `log` to its end | 16 to 55 | 2.6 | 2.8 to 4.0 |

Reading ahead showed no gain on this busy machine. Two rows miss their second:

- **An import that only its author vouched for** must be replayed by the next device, at about 15 µs a file. No server can shorten that. A listener can.
- **`log`** hashes the old directory (1.2 s of CPU), opens the 1,000 places of the file's epoch (0.6 s), and then reads the whole import to prove that the path was empty before. A limit in bytes on that proof
  would meet the number by proving less, so it was not made. Keeping inner hashes in the undo log would remove the first part, at 45 bytes an update for each level.

## A node that was away

Following replays about 15,000 updates a second, so ten minutes of the peak take two. A leap fetched each directory that differed, which by then is nearly the whole tree.
Now a node leaps beyond 65,536 epochs, and a giver sends only its layers above the taker's checkpoint. The taker checks the sum against the directory's hash, and asks for all of it if that fails.

`BenchmarkReturn`: three million files, 600 s missed, both ledgers in one process.

| | moved | time in three runs |
| --- | ---: | --- |
| until it serves | 160 MB | 40, 45 and, at a load of over 400, 69 s; 34 to 42 s of CPU |
| then until it is ready | 480 MB | 50, 73 and 88 s |
| then, with that, until it has replayed the warm history | | 347 s of CPU, and 207 once each directory was detached only once |

The taker reads and hashes each changed directory whole, so the time follows the tree. Twelve million files were not run, and would need more cores to stay within a minute.
Spreading the giver over cores, and hashing once in place of twice, showed no gain. The tree began to be paged between those runs, which may hide one.

## Collection

`bench/collect.sh growth` for 25 minutes: three nodes, 450 saves a second that make and delete build outputs, a period of three minutes, and history warm for 20 s. No operation failed. Node 0, in MB:

| minute | 5 | 10 | 15 | 20 | 25 |
| --- | ---: | ---: | ---: | ---: | ---: |
| memory | 1,227 | 1,316 | 1,312 | 1,365 | 1,439 |
| disk | 352 | 421 | 458 | 457 | 448 |

The disk is level but for the epochs' hashes. Memory was level from minute 8 to 17. It then rose while the machine's load went over 350, and we did not find out whether that was the cause.

**A round does not cost only what changed.** For history it reads 28 bytes an update in place of the epochs, so ten minutes of the peak add under a second. But it still reads the present tree, at 1.4 s of CPU for a million files, and every index block.
Remembering each block's mark between rounds was rejected: a block that repair brings has no mark, and would be freed on a guess. Counting references would do it, and was not built.

## What went wrong on the way

- A structure was looked up by "the counter before this epoch, plus one". An epoch can hold several of one device. The random test found that at once.
- A node's own undo log can begin before the chain ends. Read from its start, it shows the removal of a file whose making the chain hides.
- `sign` ignored a failure to read a header, since that used to mean damage, which was checked afterwards. It now needs no header.
- Of eleven faults put in on purpose, the random tests missed four. Each now has a test of its own.
- An audit read a directory and its undo log anew for each update: 155 s of CPU and 9.7 GB of blocks for ten seconds of the peak. Outlining directories from 256 KB, and not 16 MB, made that 43 s and 3 GB.

## What is left

- An audit of cold history is still four times slower than the peak, and making the undo log of an old ledger takes the same slow path.
- A lost block of a Net table makes its directories unreadable in all earlier states. Only a whole restore brings it back from a backup.
- A copy of a home whose counter was taken before the horizon may be told that its outcome is unknown, where it used to get proof of being too late.
- A node that has leapt writes each changed directory whole, to fetch warm history that is cold a few minutes later.
