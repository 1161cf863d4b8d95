# Segments

## The problem

A synced write of 4 KB in a large file fetched 2 MB and stored 3.7 MB, in three copies. `Rewrite` read a whole leaf, cut it again, and
rebuilt every index of the file. It did not cache what it had made, so SQLite fetched each leaf back. A random read fetched, hashed and decrypted 1 MB.

## Options

| option | why not, or what it gave |
| --- | --- |
| Leaves of 64 KB | No new format, but sixteen times the blocks in each node's index and in S3. An earlier trial made synced writes ten times slower |
| Split a leaf into small blocks at its first edit | A random write in 2 GB is nearly always the first. Not built |
| An index names a range of a leaf, under the leaf's key | An earlier trial stored 9 MB for 200 writes, not 736. But the new version's readers can decrypt what it replaced |
| A key for each segment, all in the index | 2 KB of index for each MB. Not built |
| Two hash chains of keys, one in each direction | A run needs two keys, but the runs on both sides of a replaced segment give its key. Not built |
| **A binary tree of keys** | A run needs at most 14 keys, and a leaf that is split once about six. Chosen |

A node must prove a segment without the rest. GCM's tags cannot do that, as every reader has the key. A second hash beside the block's name would
cost writers two passes, and would let a hostile writer and a server show different bytes to those who read all and those who read a part.
So the block's name itself became the hash of a table of hashes. `BlockHash` tells the two forms apart by the bytes alone, so storing, repair, backups and S3 are unchanged.
So are collection and purges, since an index still names its blocks in the clear, and only its encrypted half has a new layout.

One flaw of that: a block that somebody stored in exactly this form before the upgrade changes its name, and counts as lost. No client of ours has made one.

Segments have 16 KB. The table and the tags add 0.3%, and an excerpt brings about 2 KB of table.

## What else it took

- **Indexes of 64 to 127 children**, not 1,024, split in the middle. An edit keeps every subtree that it does not touch, unread.
- **Tidying.** Edits would leave a file in pieces of 16 KB, with dead segments between. A stretch is stored anew once 1 MB has 32 parts, or a third of a leaf is unused.
  1,000 writes in 4 MB, at random, in order or as appends, store under 128 KB each on average (`TestManyEditsLeaveFewPartsAndCostLittleEach`).
- **Whole leaves for those who will want them.** A scan in random order would pay 64 round trips for each leaf. So the fourth miss in one leaf fetches all of it, as do reads that follow on each other for 128 KB.
- **The blocks travel with the update, and the node searches only what is new** (`d51be491`). With segments alone (`3950bce9`), a profile of three nodes showed a quarter of their CPU in
  looking for all 2,000 blocks of the file at each write. Much of the rest was the calls for three separate puts, each with its second opinion.
  A node now remembers for ten seconds what it has found for a user. The update then counts as checked at that earlier size of the history, so the argument for the sweep's fence is unchanged.

## Figures

With segments alone, against `2f4f95cf`, on three nodes (`RANDOM_MB=512 bench/contents.sh PROGRAM random sqlite`). The machine was overloaded, so these are only the bytes.

| stored in three copies, MB | before | with segments |
| --- | ---: | ---: |
| 300 synced writes of 4 KB | 1,052 | 28 |
| 500 writes, one sync | 1,027 | 31 |
| 200 commits of SQLite, in 21 MB | 1,202 | 54 |

The cache of new blocks came in the same commit, and its own gain was not measured.

In that one overloaded run the synced writes took 14.3 s against 17.5, which led to `d51be491`.

These are seconds on a quiet machine of 32 cores, with files of 512 MB: the median of three runs of `bench/contents.sh` in turn, after a warm-up, with the worst in brackets. `2e65d92d` also has touch lists and kept locks.

| | `2f4f95cf` | `2e65d92d` | ratio | target |
| --- | ---: | ---: | ---: | ---: |
| 2,000 random reads | 4.95 (5.01) | 1.48 (1.65) | 0.30 | 0.3 |
| 300 synced writes | 6.62 (6.73) | 2.41 (2.64) | 0.36 | 0.3 |
| 200 commits of SQLite | 15.4 (17.0) | 7.84 (8.34) | 0.51 | 0.3 |
| writing the file on a mount | 1.43 (1.50) | 1.27 (1.37) | 0.89 | |
| **reading it** | 0.56 (0.58) | 0.65 (0.66) | **1.16** | |
| `put` | 1.07 (1.15) | 0.88 (0.89) | 0.82 | |
| `get` | 0.60 (0.67) | 0.62 (0.64) | 1.03 | |
| `put -r` of Go's tree; rclone to MinIO took 9.86 | 2.91 (3.13) | 2.81 (3.02) | 0.28 of rclone | 0.5 |
| `get -r`; rclone took 2.27 | 3.32 (3.47) | 3.42 (3.48) | 1.5 of rclone | 0.5 |

Reading a whole file on a mount had become slower: see [the cost of bulk](the-cost-of-bulk.md#a-large-file-on-a-mount). The build cache stored 2,390 small entries a second, against 1,920, and served 4,540 against 3,860 for the first time. bazel-remote was not run.
To take them: `bench/contents.sh PROGRAM random sqlite large`, in turn with the old program.

## A wrong turn: quotas and purges

Dead segments take room that a file's size does not show. We first let nodes take five thirds of the size under a quota, where they had taken 65/64.
A review refused that, since it weakens a documented bound for everybody. Nodes cannot tell dead segments from live ones, so the writer must keep the bound (`a7637a62`).
While there was any quota, an edit sliced no leaf, and an edit, a copy or a restore stored anew those that were sliced before. The next section has replaced that.
An independent test then found that the first quota made an edit void that was under way. That edit is now stored again and sent again.

We had also taken it for enough that a purge destroys the keys of replaced segments. But their ciphertext would stay for as long as the file lives, so a purge saves the present file again.

## Small writes under a quota

So any quota, anywhere, made each small write store 1 MB again.

| option | why not, or what it gave |
| --- | --- |
| A second size in the entry, which quotas count | It changes what is signed, and a quota would no longer count what `ls` shows. Not built |
| Use the 1/64 that nodes allow, and then store the most wasteful leaf anew | After tables and indexes, that is 750 segments for each GB. Then each write would store about 400 KB, by the arithmetic of a log with 1% to spare. Not built alone |
| Cut a leaf into 64 KB at its first edit | The first write to each leaf still stores 1 MB. Not built alone |
| **Both: slice while there is room, and store wasteful leaves anew in pieces of 64 KB** | No format and no bound changes. Chosen |

A piece of 64 KB is replaced whole when there is no room, so it never wastes any. A page that is written again and again has a leaf of its own, and costs no room either.
These are the KB stored for each random write of 4 KB in a file of 128 MB, in one copy:

| writes | no quota | a quota, before | a quota, now |
| --- | ---: | ---: | ---: |
| the first 80 | 29 | 1,094 | 29 |
| the next 420 | 31 | | 279 |
| the next 1,500 | 49 | | 84 |

The file stayed at 1.0148 times its size, against the bound's 1.0156. The writer remembers what lies below each index that it has weighed, and a node the sizes that it has added up, so neither goes through the whole file at each write. The time of a write was not measured.

## What stands in the way

- Under a quota, writes all over a file store most of it anew once, and leave it with sixteen times as many blocks.
- A file of up to 256 KB is still saved whole, and the first edit of an old leaf stores all of that.
- An update with an index is stored first and ordered afterwards, which is one sync more than a small file waits for.
