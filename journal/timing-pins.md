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

**Against 17496af, which does not keep P5**, in turn, at the peak for 10 s with `--max-gb 0.5` and the seeds 8401 to 8403. The last two commits were timed against each other
a few minutes later, on a quieter host. Nothing failed.

| code | 1,000 users: p99 of reads | of saves | 4,000 users: p99 of reads | of saves |
| --- | --- | --- | --- | --- |
| 17496af | 59, 34, 31 | 75, 41, 38 | 196, 126, 221 | 315, 180, 346 |
| pins (0def61c) | 110, 71, 88 | 151, 99, 116 | 1,310, 1,250, 2,638 | 1,744, 1,408, 3,070 |
| fewer releases, signatures and writes (3fc96e6) | 72, 41, 49 | 99, 58, 68 | 421, 266, 424 | 548, 319, 489 |
| and half the epochs (fd8d7ff) | 32, 34, 43 | 44, 48, 62 | 339, 290, 390 | 465, 346, 433 |
