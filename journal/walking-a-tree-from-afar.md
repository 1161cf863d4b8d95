# Walking a tree from afar

2027-01-08

**The problem.** The kernel asks a mount for one name at a time, and each answer must be fresh. From 30 ms away `ls -l` of 60 files, four directories deep, took 281 round trips.
A lease needed twelve reads of files in two seconds, and the directories on each path used up that time. Worse, a lookup that also asked for its directory passed the cache by,
so a lease often never learnt its ancestors: even nearby, a Go build with nothing to do took 9,144.

**The changes.**

1. A mount's reads say that they are a walk. The first one inside a directory asks for a lease there, and so does a path that ends at one.
2. A miss under that lease brings the subtree in its witness (query 8), less the directories whose hashes the cache has. Each lease has a credit for that, which hits earn back.
3. Small files are fetched outwards from the last miss, 96 at a time, up to eight times the bytes that were read.
4. Beside a writer the lease is partial ([protocol.md](../spec/protocol.md#partial-leases)).
5. What leases knew is dumped at unmount. It is only ever joined to a witness by hash, so it needs no trust and no date.
6. `--stale` takes a listing from the lease's cache if the hash is that of its view.

These are requests that awaited an answer, without those for blocks, 30 ms away. Each is one run on three nodes. The load was 60 to 250 on 32 cores, so the times, in brackets, say little.

| | before | after |
| --- | ---: | ---: |
| `ls -l`, cold | 281 (9.5 s) | 8 (0.24 s) |
| `git status`, cold; warm | 223; 35 | 10; 1 |
| Go build with nothing to do, cold | over 12,000 (stopped at 100 s) | 16 to 42 (4.4 to 5.4 s) |
| `ls -l`, cold, while another machine appends to a file there | 386 | 15 |
| `ls -l`, `git status` and the build, cold, while it creates and removes files in two directories | not run | 18, 22, 42 |

By themselves: 1 and 2 took `ls -l` to 8 and `git status` to 69. Leasing the end of a path, with the whole leased tree at the first miss, took that to 10. Step 3 took the build from 5.5 to 2.8 s at a load of 60.
Step 6 took a cold `git status` under `--stale` from 285 to 21. Step 5 saves over two thirds of the bytes, but just one round trip. Remembering each path's tags, and building paths in one
allocation, were meant to save the sixth of the CPU that a profile gave them; the noise hid any gain. A warm `git status` still makes 9,300 FUSE requests.

**Beside a writer.** A file in a directory without a lease costs two round trips, and so does each directory above it.

| option | why not |
| --- | --- |
| one read for each system call | FUSE does not say where a call begins |
| leases on the quiet directories around the writer | one round trip for each, and nothing for the busy one |
| brief leases that the writer waits for | its saves pay the reader's distance |
| a list of excepted paths | the reader must discover them, and cannot except names that do not exist yet |
| **except what changed after a cutoff** | chosen: one take, and new names are excepted with their directory |

The first four were weighed on paper. The cutoff is compared with ctimes, which are their writers' word. Safety needs only that writer and holder read the same number from the verified state:
a change to anything inactive meets the lease, and becoming active is a change. A missing name, or a listing, is kept by its directory's being inactive, since every change of names in an inactive
directory meets the lease too. A random test checks this with clocks that jump, false ctimes, links and batches. The Spin model does not have partial leases.

**What failed.**

- Calling a directory known once its own listing was whole hid the unknown ones below it. Known now means whole to the bottom.
- A partial lease that was taken just after a tree was written covered nothing, and stayed. It is now taken anew after twelve reads that a later cutoff would have spared.
- Walkers first shared their count of reads with other readers, whose count stops wherever somebody writes. One test then got no lease in three minutes.

**What is left.** A writer that keeps changing old files at random recalls every lease, so the reader backs off: a distant `git status` did not end in 30 s. In that time it was recalled by 22 of 293 saves,
and by 10 of 279 once its recalls were rationed. Most of those should be the ration's first burst; a longer run, and the same before these changes, were not made.
Files in the root, protected directories and trees under another's `--writeback` have no leases. Small files' contents do not outlast a remount.
Reading a large file was profiled and left alone: a quarter of the CPU is AES, a fifth SHA-256 and a fifth the copy into the cache, all off the reader's path.
