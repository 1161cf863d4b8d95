# How a node holds its tree

Status: holds for what is in memory. The rest of the tree is now [in pages on disk](paging-the-tree.md).

## The problem

With 12 million files a node's trie was 2.6 GB of Go objects, full of pointers. On a cluster at the peak the
garbage collector took 41% of a node's CPU and made the p99. Applying took about 60 µs a structure, and building
proofs a fifth of the CPU.

## The design

The tree is now bytes in chunks of 1 MB, which the collector does not scan (`node/forest`). A state is one stub.
A walk opens it, level by level, into nodes of its own, in memory that it borrows and gives back. So `state` runs
on a node exactly as on a client, and three things fell away:

- The table of visited nodes. What a walk has opened *is* its witness.
- Packs in `tree` and in witnesses, and with them the goroutines and the two kinds of `Hash`. How a node groups
  leaves cannot show in a witness any more. A listing costs a few bytes an entry more.
- Tracing. After an epoch, the records that were opened and are not in the new tree are the garbage.

They are reused once every version that holds them is closed. A walk leases its version, and a closed version gives
an error, so nothing can read a reused record. The chunks are on Go's heap rather than mapped: that needs no `unsafe`,
and the race detector sees them. Hashes and the format on disk did not change.

## Figures

`BenchmarkLedger` in `internal/server/ledger`: 12 million files in 40,000 directories, 4,000 devices, half of the
traffic on a hundredth of the files, a checkpoint every 2 s. 8 cores of a busy shared machine, `GOGC=25`, 4 s for
each line, the range of two alternate runs. "After" is c7cb33d, which lacks the rows below.

| | before (64cd3a1) | after |
| --- | ---: | ---: |
| live heap | 2,848 MB | 2,748 MB |
| one collection | 208-238 ms | 6-8 ms |
| cores that collect, while applying and proving | 1.4-1.6 | 0.02 |
| µs an update, in epochs of 6 | 58-61 | 45-48 |
| in epochs of 60 (before: hashed on 3 cores) | 50-57 | 40 |
| the same beside three provers | 60-67 | 38 |
| and the p99 of such an epoch | 20 ms | 3.5 ms |
| allocated for an update, with Pebble's share and the benchmark's | 24 KB | 11 KB |
| proving one path of 2.5 KB (after: into the caller's buffer) | 20 µs | 10-11 µs |
| checking it on a client | 16-17 µs | 16-17 µs |
| loading from disk on 4 cores, one run | 16.4 s | 10.5 s |

Applying flat out for four minutes without the rows, at 14,000 to 19,000 updates a second, the live heap stayed
between 3,369 and 3,415 MB; with them, at about 24,000, between 3,444 and 3,599. Most of what is above 2,748 is the seconds since the last checkpoint, so it
follows the rate. The arena does not shrink after a burst; a restart packs it.

**The aim of applying twice as fast was missed.** SHA-256 is a quarter of an update's time, and most of the rest is
spread over cache misses on a path of some sixty branches. One core does 25,000 to 30,000 updates a second.

## What was tried

Runs on this machine differ by a third, so these three were switched on and off within one process, every ten epochs.
Medians, in µs:

| | an update, epochs of 6 | of 60 | a proof | |
| --- | ---: | ---: | ---: | --- |
| none | 62.1 | 43.8 | 14.3 | |
| read all of an epoch's paths first, in step | 58.5 | 39.9 | | kept |
| that, and hash and store on 4 cores | 58.8 | 37.7 | | removed: 32450cc has it |
| pass a directory's branches without making nodes | 66.5 | 46.2 | 12.7 | kept, until a walk edits |

With everything in the cache a proof takes 4.2 µs. The rest is waiting for memory, one level after another.

**Leaves in a pack**, which keeps no hashes. 3 million files, one run each:

| at most | 1 | 2 | **4** | 8 | 12 |
| --- | ---: | ---: | ---: | ---: | ---: |
| live heap, MB | 979 | 790 | 689 | 645 | 630 |
| µs an update | 22.9 | 24.5 | 26.7 | 28.7 | 31.9 |
| µs a proof | 6.8 | 6.9 | 7.5 | 8.4 | 10.4 |

**Cheaper hashes.** SHA-256 of a branch's 65 bytes takes 157 ns, of 64 bytes 147, and of 55 bytes, which would need
shortened hashes, 97. BLAKE3 of 64 bytes takes 95. Hashing the tree is 15% of a client's CPU, so the best of these
would save it 6%, for a new format. Writing the padding by hand and reading out the state took 260 ns.

**Not built.** Keeping subdirectories on a side of their own in each trie would shorten the load tool's paths, by
calculation, from 81 branches to 64 with 12 million files, and from 73 to 48 with one million. That would save bytes,
hashing and misses alike, but a name could then be in two places, and listings would have to merge. Records that hold
several levels would miss the cache less, and copy and retain twice as much.

## Wrong guesses

Neither of these showed in a run of a few seconds.

- **That any free block is as good as another.** With one free list for branches, an update slowed from 42 to 53 µs
  in a minute and a half, as each path came to lie on fifty pages. Branches now lie in rows of 64, and a row is used
  again only when 24 are free. Run at the same time as that, it went from 33 to 40 µs, and a proof afterwards took
  9-11 µs instead of 12-15.
- **That closing two old versions for each new one keeps up.** After 40,000 small epochs the large ones of a bulk
  load waited behind them, and the heap reached 4.9 GB and then 8.7. The pace now counts bytes too, and the same
  load ends at 3.1 GB.
