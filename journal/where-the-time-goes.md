# Where the time goes, at full size

Date: 2027-01-10. Status: current.

## The question

On one machine 4,000 devices share 18 cores, so their waits at the peak are mostly for a core, which real devices do not lack. It cannot hold 40 nodes and 12 million files either.
Where does the time go at Halyard's size, where each machine has cores to spare, and what gives way first beyond the peak or when the leader dies?
The smallest cluster that can say has the brief's 40 nodes, and 16 machines for the users, which is enough for five times the peak.

## Before the work on speed

This is `c93dc48c`, with the load tool's new report. Each of the 56 virtual machines had 8 cores (AMD EPYC, whose speed can differ twofold) and 32 GiB, and the nodes stood in three zones.
The network was tunnelled, with round trips of 2 ms, and the tunnels used the machines' own cores. The tree had 12 million files, **but only 15 GB and not 2 TB**, which the disks could not hold. Homes were in memory.
It is one run. Nothing failed, or was wrong or lost.

    forkguard dev load --generate peak --users 4000 --files 12000000 --max-gb 16 --duration 60s --seed 9801 --quick-check --json --share I/16 ...
    go run ./bench/account table report.json *.samples

| phase | took | the limit | half, 90%, last | users' machines: computing, kernel and packets, disk, host, idle | nodes: the same | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| loading the tree | 382 s | 51 s | 375, 382, 382 s | 3, 1, 0, 1, 94% | 23, 13, 1, 6, 58% | no tail. All waited to be admitted, since the one goroutine that applies was 55 to 64% busy |
| connecting 4,000 devices | 3.3 s | 0.1 s | 2.4, 2.8, 3.3 s | 18, 30, 0, 3, 49% | 12, 10, 0, 3, 75% | a slower machine: its host took 19% |
| a minute of the peak | 60.6 s | 60 s | 60.4, 60.5, 60.6 s | 16, 13, 0, 10, 61% | 26, 16, 1, 6, 51% | no tail, as the loop is open |
| **one read** | **23 ms; the slowest 1%, 124** | **7 ms** | | | | see below |
| **one small save** | **54 ms; the slowest 1%, 209** | **9 ms** | | | | see below |

"Host" is time that the machine's host took away. The limits are computed:

- A read needs three round trips (to its node, on to the leader and back by a relay, and one among the voters), and one sync, which took 0.7 ms. Its computing is under 0.3 ms.
- A save needs one more round trip, to a voucher.
- The leader sends each byte of an import to four voters, which at 10 Gbit/s is 51 s.
- Connecting takes a few round trips, and each machine's 250 devices about 2 ms of a core each.

| mean wait, ms | read | save |
| --- | ---: | ---: |
| the device and its round trip | 6.7 | 8.5 |
| the node's next item; for a save also admission and blocks | 1.4 | 4.2 |
| **ordering**: the leader's next entry, the commit, the relay and applying | **19.3** | **19.3** |
| the reply; for a save, **vouches and a second epoch** first | 1.0 | **30.2** |
| all | 28.4 | 62.1 |

**The machines mostly waited**, at three to six times the limit for the typical request, and twenty times for the slowest.

- **Ordering.** There were only about 210 epochs a second, and applying one took 2 ms. So applying already fills 44% of its goroutine at the peak, at 140 µs an update, and epochs queue behind it.
- **Go's collector took 27 to 33% of a node's CPU.** In a trace of one second, marking ran for 170 ms on a learner and for over 210 on a voter, on all cores. A node near 4 GB allows itself only 160 MB of garbage, even with 32 GiB.
- A node used 2.6 cores to answer 1,800 requests a second. Most of that is what every node repeats: applying, the undo log, the witnesses for vouchers, and their garbage.
- **The slowest 1% are the busiest devices'.** Those with 32 or more operations under way made 22% of the reads and 70% of the slowest, and 84% of the slowest saves. The machine of the busiest user had 52% of the slowest saves.
  The worst twentieth of the time held 40% of the slowest reads, and 61% of the saves.
- **Slow machines spread.** The hosts took from 0 to 20% of a node's time, and ordering took 16 ms on the best nodes and 28 on the worst. In 13 minutes nodes called themselves slow 198 times, and the lead was handed over 9 times.

## Pushed further

These followed on the same tree, one run each. Times are medians and p99s, in ms. Nothing was wrong or lost.

| | reads | saves |
| --- | --- | --- |
| a quarter of the peak | 17 / 51 | 39 / 83 |
| the peak again, with profiles taken | 27 / 172 | 63 / 292 |
| the peak, with a voter killed that had led until six seconds before | 25 / 140 | 59 / 234 |
| twice the peak | 66 / over 1% refused | 207 / over 1% refused |
| three times | 140 / the same | 371 / the same |
| five times | 449 / the same | 4,178 / the same |

- **Applying gives way first.** From three times the peak its goroutine was 82 to 92% busy, and only 6,200 to 6,700 saves a second were answered. Earlier runs carried five times, but on 300,000 files and even traffic.
- The killed voter served again 12 s after its start, but was not ready after 100 s: it waited for all others to go over their blocks.
- A round of collection took one node 42 s.

## The second question

Saves now take one epoch, nodes work on a beat, applying is cheaper, and the collector has more room. What is left at full size, which hop of ordering has it, and what follows when the leader itself is killed or paused?

## After the first changes

This is `c6abe756`, with the same command, on 56 new machines of the same kind, whose hosts took about as much. It is one run, and was not in turn with the first. Nothing failed, or was wrong or lost.
A try before it gave nothing: 512 files at a depth of 37 are on the edge of what one update may cost, and the load tool did not yet split such a batch.

| phase | took | the limit | half, 90%, last | users' machines: computing, kernel and packets, disk, host, idle | nodes: the same | why the last were last |
| --- | --- | --- | --- | --- | --- | --- |
| loading the tree | 211 s | 51 s | 207, 210, 211 s | 5, 2, 0, 2, 92% | 20, 16, 1, 6, 57% | no tail. All waited to be admitted: the scheduler gives saves half of the time |
| connecting 4,000 devices | 4.1 s | 0.1 s | 2.3, 2.4, 4.1 s | 13, 18, 0, 6, 63% | 7, 10, 0, 6, 76% | a slower machine: its host took 44% |
| a minute of the peak | 60.5 s | 60 s | 60.3, 60.5, 60.5 s | 13, 12, 0, 7, 68% | 15, 16, 0, 8, 61% | no tail |
| **one read** | **17 ms; the slowest 1%, 55** | **7 ms** | | | | see below |
| **one small save** | **24 ms; the slowest 1%, 68** | **9 ms** | | | | see below |

| mean wait, ms | read | save | the limit |
| --- | ---: | ---: | ---: |
| the device and its round trip | 5.1 | 4.6 | 2.1 |
| the node's next item; for a save also admission and blocks | 0.2 | 2.1 | 0 |
| the leader's next entry: half of the 2.5 that its first item waits | 1.3 | 1.3 | 0 |
| **the commit**, of which the voters' sync is 0.6 to 2.3 | **5.7** | **5.7** | 2.6 |
| to the leader, and back by a relay: the rest of ordering, and the least sure figure | 4.8 | 5.0 | 2 |
| the queue for applying, and applying | 1.4 | 1.4 | 0.1 |
| the reply; for a save, vouches first | 0.6 | 6.7 | 0.1, and 2.2 for a save |
| all | 19.2 | 26.7 | 7 and 9 |

A node now uses 1.7 cores, where it used 2.6. There are 360 epochs a second, and applying fills 25 to 42% of its goroutine. On the learner that was profiled, marking fell from 27% of the CPU to 7%, for [more room](../internal/sys/heap/heap.go) and less garbage together.

| | reads | saves |
| --- | --- | --- |
| the peak again, with profiles taken, and probably a round of collection | 18 / 113 | 26 / 115 |
| a quarter of the peak | 14 / 69 | 20 / 75 |
| twice the peak | 23 / 253 | 34 / 241 |
| three times | 35 / over 1% refused | 67 / over 1% refused |
| five times: 10,300 saves a second were answered | 163 / the same | 272 / the same |
| 25 s of the peak, with the leader paused for 3 s | 20 / 290 | 27 / 292 |
| 30 s of the peak, with the leader killed: **599 operations were refused as overloaded** | 16 / 285 | 24 / 353 |

The killed leader was [ready again](repair-by-sums.md) 7 s after its start.

## What stood in the way then

- **Each hop takes about twice its limit**, and no single one has most of the wait. Every message passes two tunnels on cores of which the hosts take 8%, and up to 44%. How much of that a real network would spare was not measured.
- **The commit waits for slow voters.** The hosts took 31 and 36% of two of the five. A slow leader hands over, but a slow voter stays, so the quorum had no slack. Replace those too.
- **The slowest 1% come in episodes**: a twentieth of the time had 32% of the slowest reads and 52% of the saves, and four nodes had 36% of the reads over 25 ms. Nodes called themselves slow 131 times.
  A device could send a late read to a second node as well. That was not tried.
- **Busy devices** made 16% of the reads and 61% of the slowest. Part of that is only that a stall makes any device look busy.
- **A new leader took 0.4 s**, after a kill as after a pause, and devices then refuse their own backlog. The guess is that a process of 4 GB closes its sockets only once its memory is freed.
- **Beyond twice the peak, operations are refused** while applying is 45 to 65% busy. Which limit refuses them is not known yet.

## The third question

On one machine, with a delay added, the limit that refused work turned out to be a device's window of 64 updates. That is now 248, and [a silent node](a-silent-node.md) is left sooner. One machine could not reproduce the refusals after a kill.
Are those gone, and what gives way next beyond twice the peak? And which spikes come in 15 minutes of the peak, through checkpoints, pruning and collection, where no node shares a disk or a core with another?

## Fifteen minutes, and the machines' hosts

This is `8266ef10` with the two later fixes of [a silent node](a-silent-node.md#what-those-runs-showed-next), on 56 new machines of the same kind and the same tree, with one run each. Their hosts took more than before: 12 to 14% of the cores' time at the peak, and up to 62% of one machine's.
Nothing was wrong or lost. Times are medians and p99s, in ms.

| | reads | saves | failed |
| --- | --- | --- | --- |
| 30 s of the peak, just after an import of 179 s | 18 / 107 | 27 / 110 | none |
| **15 minutes of the peak**, with a retention of five minutes, and the leader killed once and paused once | 20 / 117 | 31 / 133 | **none of 56.7 million** |
| three times the peak | 41 / over 1% refused | 69 / the same | 4% |
| five times | 127 / the same | 153 / the same | 9% |

| mean wait at the peak, ms | read | save | the limit |
| --- | ---: | ---: | ---: |
| the device and its round trip | 8.3 | 7.7 | 2.1 |
| the node's next item; for a save also admission and blocks | 0.3 | 2.8 | 0 |
| ordering, of which the commit is 4.4 and applying 1.3 | 12.6 | 13.2 | 4.7 |
| the reply; for a save, vouches first | 0.7 | 7.8 | 0.1, and 2.2 for a save |
| all | 22.0 | 31.5 | 7 and 9 |

- **The waits did not grow in 15 minutes.** The middle slice of each minute had a p99 of reads between 75 and 136 ms, with no trend. Nothing ended for 201 ms at most.
  The worst slices, of 3 s each, had 440 ms. One of those is the kill, and another its restart. Six more of 330 to 440 ms have no known cause, and nor has the longest read, of 11.8 s.
- **The cause of each spike was not found**, by a mistake: the nodes' samples had grown too large to be copied, and the machines were released before that was noticed. The faults are placed by their schedule, and not by the nodes' logs.
- **The window was not the only cause of the refusals at three times the peak.** They came from two of the 16 machines of users, of which the hosts took 62% and 40%. The busiest user's had less than two of its eight cores.
  On the other 14 nothing near 1% was refused, and the p99s of reads were 200 to 820 ms. The mean over all machines had hidden this, so the account now shows each. The earlier refusals may have had the same cause.
- **At five times the peak, applying gives way on the slower nodes.** An epoch took 0.97 ms at the peak, 1.9 at three times and 2.15 at five. That is about 0.7 ms for each epoch and 40 µs for each update, and at 360 epochs a second about 80% of the goroutine.
  The leader paces by its own speed, so a node whose host takes 40% falls behind, and ordering took 98 ms on average.
- Voters suspected a silent leader five times during the import, four of them at once, and never replaced it for that.

## What stands in the way

- **These machines cannot show the limit.** Each wake-up of an idle core waits for the host, and every message passes two tunnels. A device and its round trip alone take more than a whole read should.
  In the quarter of the slices in which the worst machine of users lost least, the p99 of reads was still 89 ms, so the nodes' hosts must matter as much. Ten times the peak needs machines that get their cores.
- **The cost of a small epoch.** Fewer and larger epochs under load would take applying from about 85% to 70% at five times the peak, for 1 ms more of waiting. That was worked out, and not built.
- **Slow voters are still not replaced.** To swap one leaves four voters for a moment, and here the slow machines changed from run to run.
- **A node that is slow but not silent** keeps its devices for 0.6 s or more. Only a second session for late reads would hide that.
