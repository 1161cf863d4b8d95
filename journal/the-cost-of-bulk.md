# The cost of transfers and of the build cache

## A large file

The floor is what no design could leave out: reading or writing the file, one pass of AES-GCM, one of SHA-256, and TLS with the socket.
These are shares of the client's CPU, from `perf record` of one `put` and one `get`, on a busy machine. "Before" already has segments.

| `put` | before | after | |
| --- | ---: | ---: | --- |
| the floor | 42% | 64% | |
| the digest | 13% | 4.5% | a keyed CRC-32C, in place of a second SHA-256 |
| finding the cuts | 12% | 5% | a gear hash, in place of Rabin's |
| allocating and collecting | 10% | 3% | sealed leaves are lent from a pool |
| the second pass, which shows that the file held still | 6% | 9% | a promise, so it stays |
| copying into the frame | 5% | 5.5% | |
| **all, over the floor** | **2.4** | **1.6** | 1.4, if the second pass counts as floor |

`get` was at 1.4, and the largest part of its excess was new memory for each frame that arrives. A long stream's frames and leaves are now lent from a pool (`5119b607`).
For 1 GB that took `get` from 3.8 to 5.6 s of CPU to 3.1 to 3.4. Its time varied from 1.0 to 4.8 s with the one sync at its end, so the disk is now told to begin after each 16 MB: 0.76 s, in one run.

## A large file on a mount

Reading had become slower with segments. We found no cost of the segments themselves, but a stream took new memory twice for each leaf, pushed all else out of the cache, and spent 15% of the CPU on writing itself into the home.
Beyond 16 MB it now does neither of the first two, and the home takes at most 128 MB a second, which a slow link never reaches. Reading 1 GB went from 1.10, 1.16 and 1.28 s to 1.01, 1.03 and 1.30.

A writer and the stream behind it took turns at one lock for each 64 KB, with two calls of `statfs` each. Whole new blocks are now written in runs, outside the lock. That was not timed alone.
In one run beside MooseFS, writing took 3.42 s against 3.44, and reading 0.99 against 1.44.

What bounds reading is the kernel, which asks for 128 KB at a time. With the mount's `read_ahead_kb` at 1024, one run took 0.73 s against 1.22, and 0.65 with no pacing either.
We left that alone: only root may set it, a fault in a mapping would fetch eight times as much, and the mount's rules for shrinking files were tested with the kernel's usual window.

A digest can be weak, because a writer never trusts one: it encrypts its own bytes under the key that it finds, and compares the names. It only has to be unpredictable without the generation's key.
GMAC was the first idea, and should cost more than the checksum. BLAKE3 for the segments would halve the hashing on x86, but the library has no fast code for ARM. Neither was built.
Both changes make the first `put` of a changed file send all of it. Segments did that anyway, so they cost nothing more.

## The build cache

`cache serve` made one update for each entry. That took 1.0 ms of its own CPU, and 2.3 ms of three nodes'. Entries now gather until they are as many as those on their way, and at most for 1 ms.
So a lone one does not wait, and 16 callers settle into about two groups. If an update is refused, each entry tries again alone.
We did not answer a PUT before its entry is saved, since the manual promises otherwise.

Hits cost 0.55 ms of CPU the first time and 0.2 ms later, where bazel-remote took 0.25. Each started two goroutines, to watch it and to fetch its one block, and now starts neither.

On a quiet machine, with 16 callers and three runs, it stores 2,390 to 2,650 entries a second, and bazel-remote 4,150 to 5,810. **Both targets are missed.**

A lone update takes 3.6 ms there, for three syncs in a row. So 16 callers could store at most 4,450 a second, if an update of 16 entries took no longer than one of one. It does take longer:
with three nodes, blocks of over 21 KB in all do not go through the log, and are stored first. bazel-remote has no log and no copies to wait for.
We tried waiting for a share of the callers that were seen lately ("Try groups in the cache that wait for a share of the callers"), in one run each. None gained, so the rule stays.

| an update waits for | at most | entries a second |
| --- | --- | ---: |
| as many as are on their way | 1 ms | 2,090 |
| all of the callers | 4 ms | 1,730 |
| half of them | 2 ms, 4 ms | 2,110, 1,980 |
| a third | 2 ms | 2,200 |

bazel-remote serves 17,200 to 21,300 hits a second, from the local disk's cache. We serve 4,500 to 4,700 while nobody can have a lease, since each hit is then a fresh read of 3.5 ms,
and 12,800 to 13,800 under one. Those still fetch each block from a node, as 10,000 entries do not fit the 32 MB that a client keeps. More memory would win the benchmark and no build, which asks for each entry once.

## Costs that grew faster than the job

| case | cause | before | after |
| --- | --- | --- | --- |
| A file of 24 MB over 40 Mbit/s | A late block was asked of the next node, though our own link was what held it up. A fetch also began anew after 30 s | 55 MB on the link | 32 MB, as over 4 Mbit/s |
| 20 cache entries of 6 MB over 20 Mbit/s | A request was given up after ten timeouts, though it was only queued | 14 stored | 20 |
| Ten times as many large entries at once | Each had its own buffers. Now they take turns | 4.7 and 4.4 times the memory | 2.1 and 1.4 |
| Ten times as long a hole | Transfers read, hashed and compared the zeros | not measured | at most 1.2 times the CPU |
| Files ten times as deep, on a mount | No lease was asked for below 32 names | 44 times the CPU | 3.7 |

For the first, we tried to tell a slow node from a slow link, and found no sign that comes in time: the first 64 KB of an answer can take a second. Instead, one large transfer at a time may be made twice.
The first version of that waited for a second dead node once for each block, since those that waited for the permit kept their old order of nodes.

## What stands in the way

- `put -r` sends one update at a time. [`get -r` has its own entry](fetching-a-tree.md).
- `put` of a large file is still at 1.6 times its floor.
