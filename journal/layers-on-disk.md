# How the ledger lies on disk, and where a node's memory went

## The problem

In an hour at the peak with 12 million files, Pebble's compaction was every node's largest cost, 20 to 25% of its CPU.
Memory rose from 3.65 to 4.4 GB, and one node touched 6.7.

`BenchmarkPeak` in `internal/server/ledger` plays the peak's updates and seals to a ledger alone, and lets Pebble finish
after each checkpoint. It showed both: storing took 0.21 cores, and reading **one** old state took 2.2 GB.

Compaction is paid for by the key more than by the byte, and we made, by calculation, some 17,000 keys a second in random
order: each changed leaf, the leaf that it replaced, and each structure's place. Two of the three kinds stay until they
expire, and were merged with the rest again and again.

## The design

- **A checkpoint adds one layer to each directory that changed**, holding its new leaves. Once more than half of what a
  directory has stored is replaced, the layer holds all of them. A directory at any checkpoint, present or past, is the
  layers from there back to a full one. So nothing is written twice over as "present" and "old", and a key stands for many leaves.
- **A checkpoint lists its structures' places in one record.** The vectors, which were kept anyway, tell which one to read.
- **No table holds two kinds of key**, so those of epochs mostly move down Pebble's levels without being rewritten.
- **Expiry deletes ranges.** Pebble drops the epochs' tables unread. Old layers go when compaction next passes them.
- **An old state keeps only the outlines of its directories.** It is rebuilt by replaying up to two seconds, which passes
  thousands of the largest ones, and all of each used to stay as Go objects, for up to eight states and for good. That is
  the likely cause of the 6.7 GB, though we did not catch a node at it. Now two are built at a time, and they go after a minute.
- **A node that nears 4 GB collects more often.** The room for garbage falls from 512 MB to 160 as the live heap nears 3.2 GB.

## Figures

12 million files, then twenty minutes of the peak, on 2 cores of a very busy shared machine, with the ledger on a disk in
memory. Three runs each. Two of "after" are of 618a839 and one of ef92005; they differ from the last in Pebble's cache.

| | before (c4b7f3a) | after |
| --- | ---: | ---: |
| cores for checkpoints, flushes and compaction | 0.21, 0.21, 0.22 | 0.10, 0.13, 0.13 |
| written, MB/s | 30 | 14 |
| history kept, MB/s | 3.0 | 2.6 |
| reading an old state: live heap that it adds | 2.2 GB (two runs) | 0.1 GB |
| and its CPU | 13 and 17 s | 11 to 12 s |
| expiring the first half and the loading (before: one run) | 69 s of CPU, 7.5 GB written, 6.7 GB left | 13 to 20 s, 0.4 GB, 3.8 GB |
| loading from disk on 2 cores, side by side | 14.2, 14.6, 16.7 s | 15.4, 16.1, 18.4 s |
| cores for applying | 0.17 | 0.17 to 0.19 |

Memory, of 6862b30, in fourteen more minutes. A whole node adds its Raft log, sessions and blocks' index, about 0.2 GB
in the hour's profile; below 3 GB of live heap that comes out of the room for garbage.

| files | resident after 2 minutes | after 14 | with an old state | loading afterwards, on 4 cores |
| --- | ---: | ---: | ---: | ---: |
| 12.7 to 13.1 million, one run | 3.42 GB | 3.50 | 3.60 | 10 and 12 s |
| 14.5 to 15 million, two runs | 3.50, 3.51 | 3.64, 3.66 | 3.79, 3.79 | 14, 19 and 22 s |

Before, 12.7 million files took 3.55 GB, and 5.3 with an old state. Three loads of 14.5 million at once, on 2 cores each,
took up to 30 s. Loading reads replaced leaves too, so it slows as a tree ages: after 30 more minutes of updates spread evenly over all files,
13.6 million took 26 s of CPU, where 12 million fresh ones took 17.

    go test ./internal/server/ledger -run - -bench Peak -benchtime 1x -files 12000000 -seconds 0 -keep DIR     # fills it
    go test ./internal/server/ledger -run - -bench Peak -benchtime 1x -files 12000000 -seconds 1200 -extras -keep DIR

On 40 machines a node then took a third less CPU than in the hour, and the p99s were less than half: see [benchmarks.md](runs-before-pins.md#on-separate-machines).
Those were other machines on another day, and other changes came with it.

## What was tried

These were Pebble's options, so no commit has them. One run each.

| | cores | written, MB/s | kept, MB/s |
| --- | ---: | ---: | ---: |
| the old keys, ten minutes | 0.18 | 26 | 3.1 |
| with a deep level 0 above one large level, to merge rarely | 0.45 | 64 | 2.9 |
| that, and values in files of their own | 0.45 | 62 | 2.9 |
| layers, twenty minutes | 0.088 | 19 | 2.9 |
| with values in files of their own | **0.068** | **10** | 2.9 |
| with compression instead: **chosen** | 0.102 | 15 | 2.5 |

Keeping values apart is the cheapest, by about 3% of a node's CPU. But Pebble calls it experimental, and after a reopening it
reported 1.9 GB in use where the folder had 7.5. It is worth trying again with a later version. Compression costs
about 1% of a node's CPU, and history's disk is what an operator runs out of.

Not built: a pure log with a rolling copy of the tree, and keys that begin with the time. Neither needs compaction, but
an old directory would then be scattered over thousands of places.

## Expired history that stayed

We had expected Pebble to drop deleted ranges by itself. Under fast overwriting a small ledger kept growing instead, most likely
because tables that overlap nothing stay in level 0 until there are 500. Lowering that to 80 showed no clear gain in 150 s.
So a round now asks for the compaction of each kind of key of which 32 MB, and a third of its tables, have expired. What is
rewritten is then at most three times what was freed. `bench/collect.sh space` with files of 128 bytes, one run each, side by side:

| tables, MB, after each minute | |
| --- | --- |
| left to Pebble | 43, 77, 123, 200, 264, 351, 462, 579 |
| compacted (567f37d) | 55, 44, 87, 98, 89, 151, 66, 108 |

The count of what has expired is in memory, so after a restart some may wait for the next 32 MB. This has not run on a large tree.

## What was not achieved

- **A file still takes 185 bytes of memory**, of which 150 are its tag and entry, mostly ciphertext and a hash. Larger packs
  would save [a few percent, and slow every proof](holding-the-tree.md). Memory grows with the files, and the arena never shrinks.
- **Applying is no cheaper.** Over a third of it is SHA-256.
- **An old state between two checkpoints still costs over ten seconds of CPU** on a tree of this size.

## Wrong guesses

- That options alone would do. The deep level 0 more than doubled the cost.
- That Pebble needed a cache of 96 MB to load quickly (ef92005). In runs one after another it seemed to halve the time, and
  it cost 200 MB. Side by side, 48 MB saved about a second over 32.
- That hashes and ciphertext do not compress. They do not, but paths, heads and directories' entries repeat.
