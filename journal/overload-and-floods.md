# An overload's backlog stays in the devices, and a flood gets a window

Date: 2027-01-08. Status: current, but the window for floods is [replaced](one-fair-scheduler.md). None of it has run on separate machines.

**The goodput here is that of calls with no short deadline.** With deadlines of 2 s it was zero, until [a later fix](bugs/overload-with-short-deadlines-confirms-no-save.md), whose entry has the present figures.

All figures are single runs on a machine of 32 cores with a load average of 135 to 340, so they are rough.

## Three times the capacity

`internal/lab/cluster/overload.sh` holds each of three nodes to 15% of a core, and has 100 users. Batches grow with the load, so the capacity has no sharp edge:
8,900 operations a second were all answered, and of 10,900 the cluster answered 10,100. The aim is 90% of that, and the usual p99 within 2 s.

| | offered a second | answered | worst second | the usual p99 again | new leaders | replays of an epoch |
| --- | --- | ---: | ---: | --- | ---: | ---: |
| before | 8,200 for 25 s | 3,800 | 0 | not in 5 s | 3 | 3.8 |
| before | 10,900 for 20 s | 6,300 | 106 | not in 5 s | 2 | 4.0 |
| now | 10,900 for 20 s | 10,100 | 5,900 | after 1 s | 0 | 3.3 |
| now, but no window | 30,500 for 20 s | 11,100, up to 30 s late | 708 | not in 5 s | 2 | 12.7 |
| now, but a fixed limit on silence | 30,500 for 20 s | 9,600 | 6,000 | after 3 s | 1 | 3.4 |
| now | 30,500 for 20 s | 7,900 | 61 | after 2 s | 2 | 3.4 |
| now | 30,300 for 60 s | 10,600 | 5,100 | after 3 s | 1 | 3.6 |
| now | 31,500 for 60 s | 9,300 | 4,200 | after 2 s | 5 | 3.5 |
| with the last two cuts below | 30,300 for 60 s | 8,900 | 155 | after 2 s | 2 | 3.9 |
| the same | 30,700 for 60 s | 9,400 | 4,800 | after 4 s | 3 | 4.1 |

So goodput over a minute was 88 to 105%, and **both aims are met only in some runs**. No answer was wrong. A node took at most 1,071 MB, from 690 at rest.
The first row ran at a load average of 750. In the last two the load tool was up to 1 s late. Two runs still had seconds with almost no answers. In one, that followed an election and met a round of garbage collection.

| the loop | the cut | by itself |
| --- | --- | --- |
| Each device could queue 1,024 reads and 64 updates. A node spent 40% of its CPU on taking requests and 8% on replies | A congestion window in the device (`device/admission.go`) | the row with no window |
| A busy node's heartbeats are late, so devices change nodes and send everything again. Handshakes took 10% | Silence is judged by the usual wait for an answer | no gain was shown beside the window |
| A busy node sends its clients to other busy nodes | The median node must have room, and at most a third may lately have been slow | not measured |
| The leader hands over to the luckiest voter | It goes by the median voter, which must have room | not measured; it still happens |
| Slow items are taken for lost, and proposed twice | The limit grows with the last item's time | an earlier trial showed no gain |
| Saves wait for as long as reads keep vouchers behind | One item of saves may be unvouched | their wait for the log went from 35 to 12 ms, in an earlier trial |
| A backlog of 0.6 s moved all of a node's clients, as 20 separate machines showed over 50 times | 16 go, then twice as many in each window, only while it stays slow | not measured |
| An election of over 600 ms ends every session | That limit grows with the last item's time | not measured |

**Who refuses.** Two thirds of the calls must be refused, and no order of service mends that. A node has paid for a frame by the time it could refuse, and its word cannot mean "not saved". So the device does, before it signs.

**When.** Refusing whatever has waited 250 ms was built first. It fails bursts and outages, so it could only be an option. What marks an overload is a backlog that keeps growing while answers come.
[That rule](../docs/limits.md#overload) can be the default. Its price is waits of 5 to 14 s at the start, and a p99 of mostly 2 to 6 s among the calls that are answered.
A cluster that is over half a second slow for another reason also gets small windows, which costs a busy device throughput.

**Wrong turns.** With separate queues, saves took a fifth of the answers where they were a twentieth of the calls, and goodput was 3,200. So a save queues among the reads first.
That run also had cold heaps: backing new huge pages took 30% of a node's CPU, at least a second of it in all. That is probably why nodes with a twelfth of a core had answered nothing for seconds.
It is not mended; the script now warms the heaps. A fixed window of 64 reads had only moved the queue.

## One device floods with saves

`internal/lab/cluster/flood.sh` has 60 users at 1,900 operations a second, and one more who saves 1 KB files from 128 threads. The p99s are the medians of eight seconds each, in ms.

| | the flooder's saves a second | others' reads | their saves |
| --- | ---: | --- | --- |
| no limit | 1,480 | 18 to 86 | 30 to 112 |
| 2 updates in the log's hands | 572 | 25 to 42 | 40 to 59 |
| 8 unanswered | 670 | 19 to 37 | 28 to 43 |
| **4 unanswered, and more while delays stay usual** | 712 | 23 to 42 | 34 to 55 |
| | 669 | 24 to 43 | 33 to 57 |

A fixed window does as well here, but would waste a faster cluster or one with far vouchers. An earlier fixed rate of 250 a second gave 1.1 to 1.7 times, and cost the flooder nine tenths.
A flooder beside fewer than 32 devices is not limited. [Several](bugs/four-flooders-meet-only-the-ration.md) now are.

## A killed leader

Voters campaigned in turns of 25 ms. When syncs were slow, the next turn split the vote, which cost Raft's whole timeout. Now a voter stands back for a rival, and the first turn begins at once (`raftlog/election.go`).
From the kill to the next commit, in 100 simulated runs each, median and longest, in ms:

| syncs of up to | before | now |
| --- | --- | --- |
| 1 ms | 51, 64 | 13, 38 |
| 10 ms | 62, 91 | 33, 153 |
| 40 ms | 204, 935 | 109, 139 |

Campaigning as soon as either link closed was worse: the leader's last entries were still arriving, and a refusal of the first try counted against the second.

With real processes (`sicken.sh PROGRAM kill leader 5`) at 5% of the peak, the longest wait was 88 and 109 ms in two runs. Two more had 384 and 820 ms, and four at 10% had 616 to 2,966,
but in those six the p99 was over 340 ms before the kill. Before the change, at 2%, it was 124 and 214. The peak itself was not tried.
