# Large transfers beside small operations

## The problem

While one client saved 2 GB beside the peak, the p99 of everyone's small reads went from 15 ms to about 100, and on a slower
host to 400. All figures are from 32 cores with five nodes on one disk, in milliseconds.

We blamed the disk: three copies are 1.5 GB/s, and the log's syncs wait behind them. But with the data on a RAM disk it was
no better (a p99 of 1,077 against 900, at half the peak on 20 cores). A log of slow calls showed whole nodes standing still for 100 to 300 ms, and the profile showed why.
Of their 78 s of CPU, 16 went to `pwrite` and 6 to clearing memory. **Each byte touched new memory six times**: a buffer and the kernel's
cache on each of three nodes. In a virtual machine that gives its free pages back to the host, new memory came at 180 MB/s a thread, where
memory that had been used before took 7 GB/s. And once that was mended, the transfer simply went faster, until it filled the next queue.

## What was done

1. **Blocks move through borrowed buffers** (`internal/sys/bufpool`). A call's loan is shared with its third copy, which outlives it. A call
   that gives up withdraws its request, so nothing reads it later.
2. **Only a block's best owner leaves it in the kernel's cache.** Readers ask that one first, so the cluster also caches three times as many blocks.
3. **A client keeps to 350 MB/s each way**, unless a node says that the cluster is idle. It asks only once it is over that rate. Blocks of up
   to 64 KB never wait, and a file of one block goes ahead of a stream.

Each was needed. At a quarter of the peak on 20 cores, beside other work, one run each:

| | read p99 | MB/s up |
| --- | ---: | ---: |
| before | 157 | 196 |
| 1 and 2 | 67 | 550 |
| 1, and a fixed rate of 330 MB/s | 64 | 244 |
| all three | 19 | 329 |

## How to pace

The peak for 14 s on 100,000 files, on an Intel host; three runs each, in turn. In the third of the last two rows something else was being compiled.

| | read p99 | MB/s up, beside the peak | MB/s up, alone |
| --- | --- | --- | --- |
| before (`d37d1d8`) | 356, 491, 285 | 328-359 | 516, 455, 387 |
| no pacing | 101, 129, 83 | 448-544 | |
| **a fixed rate unless the cluster is idle** | 62, 48, 99 | 348 | 478, 524, 501 |
| faster than that for as long as a small read stays fast (`2f5cbb8`, removed in `2d80472`) | 64, 54, 143 | 351-363 | 413, 415, 524 |
| no transfer at all | 21, 14, 28 | | |

Feedback stayed near its floor whenever it mattered, and costs 50 signed reads a second, so the simpler one stayed. The price is that a large cluster
with room to spare still gives one client only 350 MB/s while anybody works, and that a client's own small operations count as work.
The rate is a policy: it is the 300 MB/s that was asked for, and a margin.

On a quiet AMD host, in turn, the final code took the read p99 from 225, 64 and 74 to 20, 23 and 25, and at natural file sizes from
86, 99 and 84 to 46, 47 and 79. That is still not the 15 of a run without large files. [What is left](runs-before-pins.md#what-large-files-cost) is CPU.

## Pages that were backed, and then taken back

At natural sizes nodes still stood for 30 ms at a time, shortly before each collection. We had [met that before](garbage-and-locks.md), and backed the
heap's pages ahead of their use. Backing 1.3 GB beforehand, with a pause after it, ended the stalls. Three explanations were wrong:

- That the pages were not backed far enough ahead. A larger margin changed nothing.
- That backing holds a lock of the address space. Touching the pages without it changed nothing.
- That the collection itself was slow. A trace showed single allocations running for 30 ms.

A record of page faults then showed them inside the part that had been backed, in three nodes of five. The node reserves its heap by allocating
and freeing 4 GB, and Go returns freed memory bit by bit, from the top. Where it was slow about that, it will have arrived after the backing and undone it.
The node now has Go return it all at once, and backs as far as the next collection will reach. In three pairs of runs either change alone left
most of the stalls, and both together few.

We also cut the heap's headroom from 512 to 320 MB, thinking that collections were now free. On a million files the read median rose from 4.9 to 5.5
and the p99 from 11.6 to 14.6, in the two quiet pairs of three, so that was undone (`3dd5b87`).

## What did not work

These were small, and were not committed.

- **Writing a block in slices of 256 or 128 KB**, each sent to the disk before the next. Alone with the disk it halved the p90 of a small sync. In the
  cluster the read p99 was 23 to 29, against 26 and 27.
- **Joining TLS records into writes of 256 KB.** The nodes' CPU was 271-276 µs an operation, against 269-278.
- **A smaller window for uploads** (8 MB for 32) gained nothing once they were paced.
