# Timing pins

Date: 2027-01-08. Status: current. [docs/benchmarks.md](../docs/benchmarks.md) has the last figures. These are the runs before them, on a 32-core virtual machine with nothing else on it.

**The first whole version** (4808d700), in turn with ee36c88, at the peak for 15 s, with the seeds 8101 to 8103. Milliseconds, and microseconds of CPU an operation.

| users | code | reads, median | reads, p99 | saves, p99 | clients + nodes |
| ---: | --- | --- | --- | --- | --- |
| 1,000 | ee36c88 | 253, 164, 141 | 652, 417, 329 | 740, 461, 358 | 279 + 202 |
| | pins | 15, 15, 19 | 86, 110, 90 | 130, 155, 123 | 258 + 184 |
| 4,000 | ee36c88 | 3,445, 1,061, 1,325 | failed | failed | 325 + 312 |
| | pins | 3,367, 3,072, 3,684 | failed | failed | 725 + 429 |

The machine was 86 to 92% busy with 1,000 users. So what is left is waiting for a CPU, and not round trips.

**A wrong guess.** The failures with 4,000 users were taken for a collapse. The one run whose errors were read had run out of descriptors: one process held all the devices, and may have 20,000.
An idle device now holds three. The CPU was real, though: a large team's devices each work seldom, so each reply brings a new base, two vouches and many summaries.

**Where it goes**, in percent. The host took 182 and 82 CPU seconds from these two runs, so their times say nothing: the first had a p99 of 7.7 s.

| | the peak, 1,000 users | half of it, 3,000 |
| --- | ---: | ---: |
| clients: accepting replies | 27 | 36 |
| of that, vouches and the node's signature | 9 | 19 |
| spot checks | 9 | 8 |
| allocation, anywhere | 12 | 6 |
| nodes: system calls | 36 | 26 |
| building replies | 12 | 13 |
| applying | 7 | 9 |
