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

## Five loads

Commit `4e9743a` and `ee36c88`, three runs each in turn, on a 32-core virtual machine that ran nothing else. Nothing failed, or was wrong or lost.
Times are milliseconds: the middle run, with the worst in brackets. The host took 21 to 152 CPU seconds from each run of all five loads.

    ./forkguard dev load --generate LOAD --max-gb 0.5 --quick-check --seed 8301 --json    # and 8302, 8303

| load | code | reads, median | reads, p99 | saves, median | saves, p99 | CPU of clients + nodes, µs an operation |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| the peak, 1,000 users | now | 29 (38) | 125 (127) | 52 (68) | 174 (181) | 252 + 163 |
| `peak --duration 10s` | `ee36c88` | 188 (251) | 410 (613) | 216 (280) | 457 (669) | 281 + 198 |
| a quarter of it | now | 4.5 (4.7) | 11 (16) | 9.2 (9.7) | 18 (25) | 523 + 528 |
| the same with `--scale 0.25` | `ee36c88` | 13 (19) | 28 (51) | 14 (21) | 32 (56) | 710 + 646 |
| half of it, 4,000 users | now | 10 (15) | 122 (131) | 20 (28) | 178 (189) | 462 + 284 |
| the same with `--scale 0.5 --users 4000` | `ee36c88` | 411 (431) | 960 (1,100) | 490 (496) | 1,144 (1,339) | 596 + 397 |
| one user alone | now | 1.1 (1.3) | 1.6 (2.1) | 1.8 (2.3) | 2.4 (3.2) | 542 + 2,440 |
| `solo --duration 5s --files 1000 --nodes 3` | `ee36c88` | 2.9 (3.3) | 4.2 (4.5) | 3.6 (4.3) | 4.9 (5.7) | 1,098 + 5,780 |
| all users 30 ms away | now | 33 (34) | 37 (38) | 68 (69) | 101 (102) | 1,136 + 5,036 |
| `peak --duration 5s --files 10000 --users 100 --scale 0.01 --delay 30ms` | `ee36c88` | 102 (109) | 166 (166) | 133 (134) | 220 (222) | 1,897 + 7,390 |

**The aim at the peak, p99s of 5 and 10 ms, is missed by far.** The machine is then 84% busy, so operations wait for a CPU. Each takes 415 µs, about four times the estimated floor,
for 0.59 round trips, 0.42 syncs, 0.60 signatures made and 2.1 checked. A save carries 1.7 KB beyond its contents there, and 2.8 KB with 4,000 users.
The whole peak with 4,000 users [overloaded this machine](timing-pins.md) when it was last tried.
