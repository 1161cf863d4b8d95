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

`get` is at 1.4. The largest part of its excess is new memory for each frame that arrives.

A digest can be weak, because a writer never trusts one: it encrypts its own bytes under the key that it finds, and compares the names. It only has to be unpredictable without the generation's key.
GMAC was the first idea, and should cost more than the checksum. BLAKE3 for the segments would halve the hashing on x86, but the library has no fast code for ARM. Neither was built.
Both changes make the first `put` of a changed file send all of it. Segments did that anyway, so they cost nothing more.

## The build cache

`cache serve` made one update for each entry. That took 1.0 ms of its own CPU, and 2.3 ms of three nodes'. Entries now gather until they are as many as those on their way, and at most for 1 ms.
So a lone one does not wait, and 16 callers settle into about two groups. If an update is refused, each entry tries again alone.
We did not answer a PUT before its entry is saved, since the manual promises otherwise.

Hits cost 0.55 ms of CPU the first time and 0.2 ms later, where bazel-remote took 0.25. Each started two goroutines, to watch it and to fetch its one block, and now starts neither.

**No rate has been measured since these changes, and none on a quiet machine**, nor has a tree been timed beside rclone. `bench/contents.sh PROGRAM transfer tree rclone cache bazel-remote` does both.
With 16 callers, the rate cannot exceed 16 over the time of an update, which waits for three syncs in a row. bazel-remote has no log and no copies to wait for, so we expect it to stay ahead on a quiet disk.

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

- A mount looks at the end of each file that is open for reading, for the sake of `sendfile`. With 6,000 open that takes half a core. It could skip a file while its lease lasts, if the device's own saves were told to it.
- A mount lists and sorts all of a directory for its first name. Reading it page by page needs a view that lasts while the directory is open.
- In `get -r` of Go's tree, half of the CPU goes to the kernel's creating, syncing and renaming of each file. `put -r` sends one update at a time.
