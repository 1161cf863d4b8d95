# Paging the tree

2027-01-08. The cache of pages, and the way a checkpoint finds its changes, are replaced by [a-cheaper-update](a-cheaper-update.md).

**The problem.** Every node held the whole tree in memory, at 185 bytes a file, and read all of it at each start. For 100 million files that is 19 GB and minutes.

## The two rivals, on paper

For 100 million files on 40 nodes, with 100 µs and 300,000 reads a second from an SSD. None of this table was measured.

| | one tree on every node, paged | subtrees on groups of three |
| --- | --- | --- |
| memory for the tree | any budget | 1.4 GB, if the shares are even |
| a read | two or three pages if it is cold: 0.3 ms | a hop to the owner, 37 times in 40: 0.2 ms, and 50 µs of CPU, which is twice the floor |
| updates at the peak; at ten times | 6,000 reads and 20 MB a second on every node; 60,000 and 200 MB | a thirteenth of the applying |
| an epoch | one chain of reads, with all paths side by side | a further round of messages, to join 13 roots. It waits for the slowest group |
| a rename, hard link or hold across subtrees | as before | a transaction between groups |
| a node without its peers | has the whole state | has a thirteenth |

Paging fits one SSD at the peak, just does at ten times, and changes nothing that a client sees. Only it was built.

## The design

The arena of `triestore` becomes what a memtable is. At a checkpoint it may be frozen, and a flush copies it into copy-on-write pages of 4 KB, each a connected piece of a trie
with its hashes. A huge directory and the registry are paged like anything else. A ref says whether its record is in an arena or in a page; `flush.go` has the four steps by which refs change under running readers.

- **The pages are a copy.** The layers stay the truth. So there is no migration, nothing new to back up or to give to a peer, and a damaged file is made again from the node's own layers.
  The price is 267 bytes of disk a file, since pages are about 70% full.
- **A start** takes the last image, descends only where hashes differ, and reads only the layers since. Without an image it reads all, and spills finished directories into pages as it goes.
- **A page that cannot be read halts the ledger.** A walk goes on as if the part were empty, so the entry is dropped, not committed. The node then gives no digest, proposal or refusal, and opens its ledger again.
- **A tree under 512 MiB has no pages**, if memory is ample.
- `core` lost a little: a run now returns the hashes beside it, since a second pass might meet another ref, or a page that has left the cache.

Not built. *Paging from the layers* needs no second file, but all of a directory must be read and hashed for one name: by calculation 400 KB for the typical file, and seconds for a million.
*A flush at every checkpoint* needs no catching up at a start, but would add 20 MB a second beside the log's syncs to every small cluster. *Pages in Pebble* would be compacted again and again.

## Figures

All are from a shared machine of 32 cores with a load average of 60 to 400, and a busy disk, so the tails are mostly others' work. A process had six threads.

`bench/paging.sh`: one ledger alone, 45 s of the peak's updates, 12,000 proofs and 100 listings of random directories a second. Half of the traffic is on a hundredth of the files. The tree has 46 bytes of
memory a file, as 8 GiB leave it with 100 million, and the kernel's cache of the pages is dropped each second. Two runs each; the second starts after SIGKILL under load, with nothing cached.

| | 1 million, all in memory | 1 million | 3 million | 12 million |
| --- | ---: | ---: | ---: | ---: |
| live heap at the end, MB | 371, 367 | 280, 341 | 747, 347 | 475, 636 |
| resident at most, MB | 1,098, 1,053 | 1,055, 1,066 | 1,578, 1,099 | 1,350, 1,439 |
| a proof, p50, µs | 10, 10 | 79, 19 | 138, 119 | 137, 155 |
| and p99 | 92, 99 | 2,432, 4,136 | 3,371, 2,921 | 2,144, 3,394 |
| an epoch of ten structures, p50, µs | 390, 366 | 1,321, 1,132 | 1,292, 1,258 | 1,153, 1,556 |
| and p99 | 5,285, 4,891 | 7,314, 9,493 | 8,711, 7,298 | 6,043, 8,283 |
| open after the kill, s | 3.6 | 1.6 | 2.7 | 6.1 |

Twelve million files took 2,750 MB of live heap before. About 250 MB of each figure is recent epochs, and 500 MB of what is resident is room for garbage; neither follows the tree.
The 747 MB came with a checkpoint of 10 s. By extrapolation 100 million files need 4 to 5 GB.

**The waits do not grow with the tree, but a cold tree is slower than one in memory:** by 2 to 4 ms at the p99 of a proof here, and 0.8 to 1.2 ms in the typical epoch. The aim was 1.5 times a client's p99, which was not measured.
The hot files are scattered, one to a page, so there is still more than one page read for each operation. A cache of records, and reading an entry's pages while the log still syncs it, would be next.

**Ten times the peak's updates was missed** with 12 million: about 7,000 a second were applied, and flushes fell behind. Starts after such runs took up to 14 s. A flush is bound by the disk: alone, it spent 4.0 of 6.8 s in
`fdatasync` and 1.4 s reading. Those runs dropped the kernel's cache ten times a second.

Without pages, `BenchmarkLedger` with 300,000 files, before and after, side by side: 29.2, 28.0 and 25.2 µs an update against 31.5, 27.7 and 26.3; 5.7, 5.0 and 5.0 µs a proof against 6.0, 5.2 and 4.8.
That does not exclude a loss of a few percent.

`bench/bulk`, one real node and empty files, one run each. With 5.5 million files the node answered a command 1.8 s after `kill -9`.

| a million files | took | a colleague's p99 of reads and saves, ms |
| --- | ---: | ---: |
| at rest | | 14, 26 |
| imported beside him, so within the ration | 42 s | 37, 49 |
| imported alone, with eight rations | 14 s | |
| removed, in one update | | 9, 15 |

That is 70,000 files a second at a load of 92, against an aim of 100,000. Node and client each used 15 to 20 µs of CPU a file. Two later imports, at loads of 140 to 350, made 23,000 to 25,000.
The larger ration has a cost: a hostile user can add eight times as much history while nobody else is at work.

## What each change gained, and wrong guesses

- **That a flush finds its pages in the cache.** The cache keeps out what has been used once, as it should for scans, so a flush read them again one at a time, and had not ended after 13 s.
  Reading 64 ahead, one took 4.2 s (3 million files).
- **The same for a checkpoint**, which compares versions. Keeping edited pages until then took the reads from 20,600 to 15,400 a second. The times were too noisy to show a gain.
- **That a start can catch up with a full arena.** Some 200,000 scattered updates took 14 s, a third of the CPU in Pebble's seeks. So an arena over pages now has 128 MiB. That was not measured by itself.
- The recorder's first run with pages crashed all three nodes: reading ahead for a save asked for the renewal of a structure that had none. No test of the ledger alone could have shown it.
  After that, its profile `paged` held with seeds 1, 2 and 3, for 120 to 150 s each. A first run of seed 3 was ended by hand, since no call for a block got an answer: the nodes
  "ran another version". The checkout had been updated between building them and building the recorder.

## Limits

- A start no longer reads the layers of unchanged directories, so it no longer finds rot in them.
- Making the pages anew, and fetching a state, still hold each directory in memory whole. So does a start, for a directory that has moved or got a full layer since the image; it also reads all below one that moved.
- The frontend's checks under its mutex are read ahead for saves, but not for jobs and turns.
