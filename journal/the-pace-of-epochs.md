# Where a read and a save wait, and the pace of epochs

Date: 2027-01-08. Status: current, but for [the pace at a light load and for slow vouches](a-cheap-exchange.md#the-pace).

**The problem.** With CPU to spare, 4,000 users [waited 15 and 32 ms](ten-times-the-peak.md) on a network of 2 ms. On one machine they ran out of CPU, and waited for hundreds.
The aims were p99s of 5 and 10 ms, and 220 µs an operation. **Both are missed.**

All runs are `dev load --generate peak --duration 10s --max-gb 0.5 --quick-check` on a 32-core virtual machine with nothing else on it, with five nodes, and homes on a RAM disk.
Times are milliseconds, median / p99, from one run each. Its host's noise alone can double a p99. Nothing failed, and no answer was wrong.

## The account

The load tool now reports the mean of each stage. With 4,000 users at a quarter of the peak:

| | a read, with a pace of 4 ms | of 2 ms | a save, 4 ms | 2 ms |
| --- | ---: | ---: | ---: | ---: |
| the device, and both sockets | 1.3 | 0.9 | 1.4 | 1.1 |
| the node's next item | 0.7 | 0.5 | 0.8 | 0.7 |
| the leader's next entry, the log's sync (0.55), and applying | 3.8 | 2.5 | 3.9 | 2.6 |
| the reply; for a save, vouches and a second epoch first | 0.5 | 0.3 | 7.4 | 4.7 |
| all | 6.2 | 4.2 | 13.5 | 9.0 |

The pace is the only large wait that is ours to choose. We argued, and did not model, that the others must stay:

- **The log and its sync.** A node could answer at once, and promise to order the ticket. If it then crashed, the broken promise would look like a fork, and P7 allows no false alarm.
- **A summary of each epoch.** Bob must tell, with no server, whether Alice's head is on his history. Suppose that each epoch has one of two contents. Forks at each epoch in turn would read them all out
  of what he holds, so he holds at least a bit for each pinned epoch. Against servers that can search for collisions, it is most of a hash. So a device's cost cannot be free of the number of epochs.
- **A save's second epoch** could overlap with the vouchers' round, if the base rose before the vouches came. Every read would then wait for the slower voucher. Not built.

## The pace

| 4,000 users, a quarter of the peak | reads | saves | bytes for a save | CPU, µs |
| --- | --- | --- | ---: | --- |
| 4 ms | 6.5 / 12.5 | 14.3 / 22.9 | 3,290 | 545 + 483 |
| 2 ms | 4.4 / 12.4 | 9.0 / 19.5 | 4,550 | 559 + 547 |
| 1.3 ms, and items every 0.5 | 3.8 / 11.3 | 8.3 / 18.2 | 6,170 | 638 + 600 |

So frequent epochs cost P9's bytes, the more so the more seldom a device works. A large crowd's pace is now the longest of three:

- 2 ms, where it was 4. The log also no longer adds 1.3 ms to that while an entry is uncommitted, but keeps to 2.6.
- What holds a reply to about 56 summaries, up to 4 ms. For 4,000 users that is about 2 ms at the peak, and **still 4 at a quarter of it**.
- Half of the time by which an epoch's first vouch is slower than at best, up to 12 ms. With 4,000 users at the peak on this machine, that gives 2.5 to 5 ms.

**A wrong guess.** The best delay was at first only a minimum that rose slowly. Once the near vouchers had gone, distance passed for load: from 30 ms away, reads took 37 and saves 75.
The minimum now starts anew when no voucher is near enough for it, and they take 33.1 and 67.5.

## Slow vouchers are no longer replaced by others as slow

Only the node that had dismissed a voucher learned to be more patient. Every node now allows four times the usual delay of the first vouch, which two slow users cannot raise.
A near voucher gets three replies ahead, not 16. With these, the pace, the shared tables and the larger heap below, reads of 4,000 users at the peak went from 223 / 641 to 49 / 131 and 26 / 103.
**They were not timed apart**, and replays were not counted again.

## What each other change gains

- **Applying passes the sessions that wait for the frontend's mutex.** On separate machines, a dump showed it queued behind some 400 goroutines. The first version made every session queue, and **lost**:
  when the first in the queue had no CPU, all waited, and the p99 of 1,000 users went from 28 to 41. A running session may now take a free mutex. Against a plain mutex, the p99s were 32, 25 and 20 for 37, 25 and 18,
  and with 4,000 users 66 and 69 for 78 and 47. That is a tie. The mean wait for an epoch fell by up to a fifth in the slower runs, so it stays, for overload. That version has not run on separate machines.
- **One table for each signer in a process**, not in each device. Verifying a reply went from about 0.22 to 0.18 ms. **That gain is nearly all the load tool's**, whose devices share a process. No verdict is shared.
- **The load's heap has room for 27 KB of garbage an operation**, not 13. A run of 10 s then needs no collection of it. **That gain is the tool's too.**
- **Not timed:** nodes with over 8 GB keep the states of the last 2,048 epochs through many small saves, so that spot checks rebuild none; teams of over 8,000 release less often;
  a device counts its busy colleagues by a sample, which had been 1% of the clients' CPU.

## What lost

- **Hashing a large epoch's tries on four cores** (3204f610). `BenchmarkReplay` took 1.8 and 2.0 ms for 70 saves, against 1.4 and 1.5, probably because waking the cores takes longer than the work.
  So a voucher replays about 48,000 saves a second as it is, on a tree of 10,000 files and with no releases. Ten times the peak has 30,000, on a far deeper tree.
- **One batch for a reply's three signatures**: 67 µs, against about 51 with tables.
- **Three threads for a node**, and **11 or 12 cores for the nodes**, not 14: no clear gain in the p99.

## Against 17496af, which does not keep P5

At the peak, in turn, with the seeds 9501 to 9503. The two gains of the tool are in our rows alone.

| users | code | reads | saves | CPU, µs |
| ---: | --- | --- | --- | --- |
| 1,000 | 17496af | 6.7 / 30, 7.0 / 29, 6.2 / 25 | 8.4 / 34, 8.6 / 37, 7.9 / 31 | 223 + 177 |
| | ed8a5cf | 9.3 / 34, 8.8 / 34, 8.7 / 31 | 17 / 47, 16 / 46, 16 / 44 | 233 + 175 |
| 4,000 | 17496af | 24 / 197, 20 / 232, 13 / 127 | 37 / 276, 29 / 344, 18 / 180 | 262 + 192 |
| | ed8a5cf | 57 / 161, 42 / 138, 23 / 69 | 101 / 230, 76 / 225, 42 / 100 | 268 + 174 |

An earlier round, with the mutex's first version and a noisier host, had read p99s of 119, 41 and 41 against 67, 25 and 21, and with 4,000 users 376, 119 and 156 against 386, 127 and 108.

With 4,000 users a save carried 1.8 to 2.2 KB more, and a tally had about 360 pins. So the first save after an hour away should carry about 20 KB, but 35 at a pace of 2 ms. Neither was measured.

## What bounds it

The machine is 80 to 87% busy at the peak, so each burst of half as much again makes a queue, and that sets the p99. The profile is [as flat as it was](doing-less.md#what-bounds-it).
The largest design left is for each epoch to list what it touches. Most reads would then need no new vouches, which take about a tenth of the clients' CPU. That would not reach 220 µs either.

## Other traffic

For 6 s, on 30,000 files or fewer. "Before" lacks [the work on CPU](doing-less.md) too.

| | before: reads | saves | now: reads | saves |
| --- | --- | --- | --- | --- |
| a quarter of the peak, 1,000 users, on a noisy host | 6.2 / 20 | 12.5 / 34 | 5.8 / 15 | 12.0 / 28 |
| `bursts`, at a quarter | 4.6 / 32 | 8.8 / 39 | 4.7 / 15 | 9.3 / 22 |
| `chains` | 3.1 / 6.1 | 6.9 / 10.3 | 3.1 / 6.0 | 7.0 / 10.8 |
| `hot` | 3.6 / 7.3 | 7.7 / 12.1 | 4.1 / 7.5 | 8.6 / 12.5 |
| `even` | 3.9 / 11.8 | 8.2 / 20 | 4.2 / 8.7 | 8.8 / 16 |
| `writes`, 4,000 users; a save carries 7.4 KB more, and now 6.0 | | 11.2 / 24 | | 14.5 / 25 |
| one user, three nodes; etcd took 1.35 / 2.5 and 2.2 / 3.6 | | | 1.2 / 1.6 | 1.8 / 2.6 |
| 100 users 30 ms away | | | 33.1 / 36 | 67.5 / 72 |
| the same, with three of them nearby | | | 33.1 / 36 | 36.5 / 70 |
