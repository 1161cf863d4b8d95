# Ten times the peak, on separate machines

Date: 2027-01-08. Status: current.

## The first question

One machine of 32 cores is [84% busy at the peak](timing-pins.md), and most of that is the clients. So it shows only that CPU runs out, and cannot show what gives way first when every user has CPU to spare:
applying, the vouchers' replay, the pins, the vector or the log. Nor can it hold 25,000 users. Which is it, with 4,000 users and with 25,000, and at what multiple?

The smallest cluster that can say: ten nodes of 8 cores, and 24 such machines for the users, who need 16 cores for each multiple.

The machines were virtual (AMD EPYC, whose speed can differ twofold), and their network was tunnelled, with round trips of about 2 ms. Their hosts took away up to 3 of a node's 8 cores.
The code was `0def61c` with [the work on CPU](doing-less.md). One run each, with 300,000 files and 8 s for each multiple. Times are milliseconds, median / p99.

| users | multiple | reads | saves |
| ---: | ---: | ---: | ---: |
| 4,000 | 1 | 15 / 35 | 32 / 55 |
| | 2 | 25 / 86 | 53 / 123 |
| | 3 | 48 / 461 | 94 / 975 |
| | 5 | 1,180 / 8,520; 180 passed their limit of 10 s | 1,892 / 9,241 |
| 25,000 | 0.25 | 23 / 473 | 50 / 823 |
| | 1 | 39 / 508 | 79 / 639 |
| | 2 | 631 / 4,358 | 938 / 5,243 |

Nothing was wrong or lost. The guess had been applying, and that was wrong: it took 7% of one node's CPU with 25,000 users. Three other things showed.

- With CPU to spare, a read at the peak still takes seven round trips' time, and a save sixteen. Both wait for an epoch, and a crowd gets few of those.
- With 25,000 users, 30% of that node's CPU went on what has changed in the vector. Connecting them all took 48 s.
- Overload feeds itself. Nodes called themselves slow 56 times and sent their clients away, and the lead changed hands 9 times. In the run with 4,000 users, a quarter of that node's CPU then went on making old states.

## The second question

Replies and the policy no longer grow with the team, small blocks go only to their owners, and transfers have no fixed cap. What gives way now? And do a power cut and files of natural sizes meet their targets?
Parcels begin at 16 nodes, so this takes 20, and 32 machines for the users.

This was `620444e`, on hosts that took away up to 3 of a node's 8 cores. One run each, with 4,000 users.

| multiple | reads | saves |
| ---: | ---: | ---: |
| 1 | 16 / 51 | 33 / 70 |
| 2 | 27 / 213 | 58 / 224 |
| 3 | 44 / 8,389 | 94 / 9,437 |
| 5 | 231 / over 1% passed their limit | 750 / the same |
| 1, at natural sizes, on 30,000 files | 29 / 108 | 60 / 147 |

Nothing was wrong or lost. The medians held long after the p99s had gone. The mean read took 1,390 ms over the whole run, but only 232 from when its device had queued it. So the tail waited in the devices.

Two runs gave nothing, both by mistakes of method. With 25,000 users and up to five times the peak, the time limit ended the run before its report. And the power cut took the nodes' keys with it, since the set-up had copied them with no sync.

## The third question

That build had a fault of its own: [sessions queued for the frontend's mutex](the-pace-of-epochs.md). It is gone, and devices now [hold back in an overload](overload-and-floods.md).
What do 10, 20 and 40 nodes carry, how does Halyard's size compare with `0cdb90b`, and what follows a power cut? The targets name 40 nodes of 8 cores, and ten times the peak needs as many machines for its users.

Each node had a virtual machine of 8 cores, in three zones, and the users had 40 more. The network was tunnelled, with round trips of 2 ms. The hosts were shared, and their speed can differ twofold.
This is one run each of `27b0bcf` or `f9a88a8`, shared out with what is now `--generate steady --files 300000 --duration 8s --timeout 10s`. A cell is the p99 of reads / saves, in milliseconds. Nothing was wrong or lost.

| nodes | users | the peak | twice | three times | five times | seven times | ten times |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 10 | 4,000 | 41 / 65 | 178 / 190 | 204 / 236 | over 1% failed | over 1% failed | |
| 20 | 4,000 | 70 / 114 | 104 / 160 | 105 / 166 | 461 / 721 | over 1% failed | |
| 40 | 4,000 | 47 / 62 | 46 / 69 | 72 / 103 | 138 / 199 | 397 / 1,688, and saves fell behind | |
| 40 | 25,000 | 54 / 105 | 61 / 90 | 153 / 202 | over 1% failed | | over 1% failed |

**Ten times the peak is missed.** With 12 million files, 40 nodes and 4,000 users on ten machines, a minute of the peak had p99s of 62 / 100, where `0cdb90b` then had 172 / 176.

The runs with 10 and 20 nodes and with 12 million files were of `f9a88a8`, and the others of `27b0bcf`. The machines were other ones than before, so the gain over the second run is not all the code's.

- With 25,000 users, connecting took 16 s, where ten nodes had taken 48. From five times the peak on, 595,902 operations failed. The 200 that were sampled had all been refused as overloaded. At ten times, 500,000 a second were answered, of 630,000.
  From outside, over half a minute of that run, the median machine used 48% of its CPU and the busiest 70%. So it is not all cores that run out.
- At seven times with 4,000 users, 19,100 saves a second were answered, of 21,000.
- With 12 million files the medians were 19 and 43 ms, against 58 and 64 for `0cdb90b`. The aim of half its p99s is met for reads, and missed for saves. From outside, the busiest nodes used 85% of their CPU, just after the import.
  But `0cdb90b`'s line once had [p99s of 15 and 20 ms](runs-before-pins.md#twelve-million-files) on other machines. One run each cannot exclude that the hosts were busier during its turn.
- **The tree took three tries to load.** With 320 devices importing, some processes finished in 108 s, while updates of others waited for over 120 s. With 80, a device with only four callers was refused as overloaded.
  [That was a bug](reviews/testing-the-window.md). Once it was fixed, 80 devices loaded the tree in 143 s. The run with 320 was not repeated.
