# A cheaper update

Date: 2027-01-10. Status: current. It follows [applying-in-lanes](applying-in-lanes.md), and replaces its figures and its scouts.

## The problem

The aims are 30,000 mixed updates a second on one ledger with 8 cores, half the CPU for each, and 100,000 on a voucher. One goroutine decided every update, and its profile was flat.

**All three are missed.** With 12 million files a ledger takes 27,300 a second for 12 s, where it took 22,200, and 23,000 over minutes. Its CPU fell by a tenth to a quarter. A voucher takes 82,000, where it took 42,500.

It was flat because nearly everything waited for memory. On these virtual machines a read that depends on the last takes 310 ns in 1 GB, 115 in 32 MB and 16 in 1 MB. Sixteen at once take 34 ns each.
An update changes some fifty records, and eight passes went over them, each on another core or seconds later: scouts, deciding, finding parts, storing, noting what was replaced, the witness, the undo log and the layers.
So the work was to have fewer passes, and to overlap the waits in those that are left.

## Why updates are still decided in turn

| design, on paper | why not |
| --- | --- |
| Each update is tried on the epoch's first state, in lanes, and checked for conflicts in order | Every create changes its directory's times, and quotas, the clock and busy devices have one record each. Merging those is a second copy of the rules. It adds CPU, and does nothing for an epoch of eight. |
| One lane for the files, and one for the registry | It gains under two times. About one update in fourteen reads both, or is refused by the other lane, and stops them. |
| Decide on a flat map, and edit the tries afterwards in one batch | The cheapest by far, but an update's cost is the depth of its leaves just then. That decides results and where an epoch ends, so it needs new rules of apply. |

Instead the work that is not a decision is shared among lanes, so no header can depend on them. Deciding now takes 12 to 13 µs in short runs, and 18 in long ones. The earlier entry had 32, on another host.

## The changes

1. **Counters, seen sizes and lists are made at the epoch's end**, since no result depends on them. New leaves and values live in the walk's arena.
2. **Lanes open the tries ahead**, for all paths together, so the walk finds finished runs. What they open is marked as unseen, and is in no witness.
   New nodes count their edits, so finding the lanes' parts visits only the top.
3. **A checkpoint takes its changes from the walks.** Each epoch's edits are copied while they are in the cache, and one sorted list gives both the undo log and the layers. Only directories that were made, moved or removed are still compared.
4. **The cache of pages has a slot for each block**, where a library's map needed four reads in a row. Pages are read on other goroutines only while reads are slow.
5. **Layers are not compressed.** They shrank by 6 to 9%, and that was half of compaction's CPU. Epochs shrink by half, and still are.
6. **Helpers are called before their work is due.** With steps 1 to 5, the goroutine that applies still did 62% of the opening and 37% of the storing, though it had five helpers. They spin until then, so this is done only while applying takes over two thirds of the time.
7. **A voucher** keeps decoded keys, checks signatures in fewer and larger batches, hashes a witness as it parses it, and [is sent up to 4 MiB](vouchers-by-their-speed.md).

`TestLanesMakeTheHeadersOfTheSerialCode` now also holds the undo log from the edits against that from the records, and against plain tries. The twins' test in `triestore` opens random ways ahead, also in the middle of an edit, and compares costs and witnesses.
With all seven, the recorder's profiles `crowd` (40,583 updates from over 200 devices) and `paged` held for a minute each, with one seed. How many of their epochs had lanes was not counted.

## What each change gains

These are `BenchmarkSustained` with 25,000 devices, on 8 of the 32 virtual cores of an AMD EPYC, with the files in memory. Each cell is three runs in turn, with profiles being taken and another benchmark on other cores.
A large entry has 120 updates, and a small one 8, of which there are 360 a second.

| 4 million files, 7 s | median large entry, ms | CPU, µs an update | median small entry, µs | its CPU, µs an update |
| --- | --- | --- | --- | --- |
| `2ce30f12` | 5.0; 4.8; 4.6 | 134; 103; 103 | 640; 565; 618 | 246; 174; 184 |
| step 1, `683d640a` | 3.6; 3.4; 4.2 | 102; 82; 101 | 494; 583; 635 | 161; 182; 192 |
| steps 2 to 4, `707699ec` | 3.4; 3.8; 3.6 | 71; 72; 74 | 467; 517; 478 | 142; 157; 149 |

Steps 2 to 4 rest on each other, and were not timed apart. In profiles on a busier machine, step 3 took a checkpoint from 52 to 22 µs an update.

| 6 million files, 12 s | `bf31d017` | all but step 6 |
| --- | --- | --- |
| updates a second | 17,130; 22,031; 20,941 | 25,850; 23,831; 25,010 |
| CPU, µs an update | 170; 111; 119 | 88; 91; 89 |
| a voucher, 1 MiB a reply | 47,150; 50,575; 42,827 | 50,207; 50,254; 50,049 |
| 4 MiB a reply | 61,890; 66,016; 67,715 | 82,201; 75,568; 77,112 |

The host disturbed the last run of the new code. The old code is faster here than in the earlier entry, which had twice the files and another host.

| 12 million files, 12 s | `bf31d017` | `fbf78a04` without step 6 | `fbf78a04` |
| --- | --- | --- | --- |
| updates a second | 19,341; 22,844; 22,161 | 25,721; 23,691; 30,110 | 27,342; 27,210; 28,832 |
| CPU, µs an update | 164; 127; 127 | 115; 120; 91 | 117; 119; 108 |
| p99 of an entry, ms | 20.6; 11.2; 13.1 | 13.5; 17.4; 9.4 | 9.1; 9.3; 8.3 |
| three times the peak, 25 updates an entry: median µs | 1,472; 1,504; 1,487 | 1,413; 1,330; 1,305 | 1,337; 1,379; 1,207 |
| its CPU, µs an update | 243; 204; 204 | 199; 185; 168 | 166; 180; 145 |
| a voucher, 1 MiB a reply | 42,530; 41,132; 44,769 | | 45,784; 46,427; 42,846 |
| 4 MiB a reply | 65,027; 66,417; 64,758 | | 82,445; 82,115; 74,174 |

These ran beside the first long run below, or its filling. Over half of the voucher's gain is the larger reply, which it gets only when it is that far behind.
**Step 6 is not shown to raise the rate**, since the ranges overlap. It shortens the slowest entries, and its spinning takes 17 µs an update at the full rate. It is the first thing to time again, and perhaps to remove.

## Over minutes

Each ledger was offered 30,000 a second on 8 cores, with checkpoints, and pruning of what was 20 s old. These are single runs of `fbf78a04`, and overlapped for about four minutes.
The tree had its share of 32 GiB with 100 million files, but the kernel could cache the rest. No larger tree could be filled in the time at hand.

| | 24 million files on a disk, 450 s | 12 million in memory, about 6 minutes |
| --- | ---: | ---: |
| updates a second | 23,011 | 23,126 |
| in the best and the worst half minute | 26,600; 17,000 | 27,400; 18,600 |
| behind at the end, s | 105 | 89 |
| CPU, µs an update | 198 | 172 |
| KB written for each | 10.8 | 9.4 |
| the longest checkpoint and pruning, s | 0.9; 25 | 0.8; 18 |
| most memory, GB | 8.4 | 5.7 |

Both were slowest at about the same time, so they or the host probably disturbed each other. The disk was not the limit. The old code had no such run.

## What failed, and wrong guesses

- **That reading ahead on the deciding core would be enough.** Deciding still took 42 µs where it had taken 46, on a busy machine, and the reading 15 more.
- **That a helper starts at once.** Go wakes one thread after another, and a phase lasts a millisecond.
- A run was at first also begun from a root that had been opened since. The twins' test found that with its second seed.

## What stands in the way

- **Over minutes the goroutine that applies takes 39 µs an update**, and may take 33. Deciding is 18 of those, the epoch's end 10 and opening 8. In a short run they are 12, 10 and 6.
  Why deciding slows was not found: each of its parts does. Beyond this, updates must be decided on a flat map, under new rules of apply.
- **Short runs hide 40% of the CPU.** Over minutes, applying with its helpers takes 110 µs, checkpoints and flushes 28, Pebble 25, pruning 11, and the collector and the rest 24. The aim was 93 in all.
- **A voucher** takes about 72 µs an update, so 8 cores could do 110,000. Signatures are about 21 of those, and hashing tries 16. It uses only 5.5 cores, since a reply is decoded and its structures are hashed before anything else begins.
  The next reply would have to be decoded during this one's replay, and the CPU would have to fall to about 60.
- **The log of leaves was not built.** Reading and writing pages are about a tenth of the CPU. It would save a larger part of the 5 to 11 KB that an update writes, so it is next if a disk is the limit.
- **A small epoch** takes 60 µs an update, twice as much as a large one. It shares no top of the tree, and finds the caches cold.
