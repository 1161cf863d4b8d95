# One fair scheduler

Date: 2027-01-10. Status: current. None of it has run on separate machines.

## The problem

A device counted as a flood if it made four times the updates of the average device. It was then held to four updates on their way, or a few more while delays stayed "usual".
Among 1,000 users the average is three a second, so every build machine was a flood. And at the peak delays are seldom usual, since devices wait for a CPU.
With six machines making 60% of the peak's updates, 10,241, 5,944 and 7,616 operations failed in three runs of 15 s.

The rule before it, a quarter of all updates, [let four equal flooders through](bugs/four-flooders-meet-only-the-ration.md). Both ask who is a flood.
The better question is whether anything is scarce, and if so who has had more than an equal share of it.

## The design

Package `fair` keeps one account for each user. Every node applies every save, so each charges the time that an entry took to the users in it, and the nodes agree without messages.
Debts are paid off as by an ideal processor that has half of the time and serves all debtors alike. A user may have 20 ms of work on its way, less a quarter of the debt.

The first 20 or so saves of each entry are free. A node that batches is busy at any load, and the time of a small entry is mostly its own or a wait for a CPU.
To charge for that would hold users back without shortening anything. It also means that a flood gets far more than half: 78 to 99% of the time in the simulation.

That replaces the flood window, the limit on a session's weight, and the third of the time for heavy updates. The ration of the history moved into the package with its rules unchanged,
since it guards devices' links, which a node cannot see. The pause for vouchers that are behind, and the allowances for full disks and a full tree, stay in the frontend.
A save takes about 0.5 µs of the scheduler with 25,000 users (`go test ./internal/server/fair -bench Save`), under a mutex of its own. Reads never come to it.

**Weighed on paper.** A window that follows the delay needs to know the usual delay, which is what failed. Charging each entry's whole time runs away on a starved node:
holding back one user only moves the time onto the next. A fixed rate suits one kind of machine.

## What the simulation showed

It is in the package's tests. The figures are the other users' p99, in ms.

| step | what went wrong without it |
| --- | --- |
| only a quarter of the debt counts | four flooders on a node three times slower swung: 100, against 40. And a busy machine was held back after a stall |
| large entries count up to four times | 15 flooders were still not reined in after a second: 166, against 14 |
| deposits follow the node's measured speed | with that surcharge, the slow node swung again: 165 with 58% of its time used, against 37 with 98% |
| an idle node halves debts, and does not end them | on a node ten times slower all flooders came back in one entry: 407, against 71 |
| the time inside a long entry is not idle | 64 flooders were forgiven while their entry was applied: 213, against 16 |

## Beside a flood

All runs from here on are on a virtual machine of 32 cores that ran nothing else, with the programs in turn. `FLOODERS=16 FILES=1 internal/lab/cluster/flood.sh PROGRAM` has three nodes and 60 other users,
whose p99s without a flood were 5 to 8 ms for reads and 8 to 14 for saves. Each cell is the range of three runs. Nothing failed, or was wrong or lost.

| flood | program | files a second | others' reads, p99 | their saves |
| --- | --- | --- | --- | --- |
| 4 users, single files | `2f4f95cf` | 5,100 to 5,400 | 9 | 15 to 16 |
| | first version | 11,500 to 12,900 | 14 to 18 | 25 to 31 |
| 16 users, single files | `2f4f95cf` | 10,400 to 12,000 | 16 to 22 | 32 to 41 |
| | first version | 18,600 to 20,400 | 38 to 43 | 66 to 75 |
| | the same, on another machine | 17,700 to 21,500 | 36 to 44 | 65 to 73 |
| | **chosen** | 20,800 to 21,700 | 35 to 43 | 62 to 75 |
| 4 users, 500 files an update | `2f4f95cf` | 44,800 to 60,500 | 254 to 317 | 385 to 459 |
| | first version | 48,600 to 56,700 | 213 to 223 | 307 to 324 |
| | the same, on another machine | 58,300 to 61,000 | 184 to 210 | 297 to 315 |
| | **chosen** | 49,500 to 59,600 | 96 to 122 | 161 to 227 |

The first version had three quarters of the time to share, and went by the node alone. We had guessed that applying fills first. Beside bulk loads the waits were those of a simulation with vouchers three times slower,
so the chosen version charges an update's bulk up to four times while vouchers lag, and shares half of the time. Those two were measured only together. In the simulation each alone left about 290 ms, and both 51.

**The price.** Floods of single files get twice as much as before, and the others wait twice as long beside them. Sharing half and not three quarters changed nothing there, so the node's time is probably not what fills.
Counting the vouchers' lag for small saves too might mend that. [A limit on the saves that await vouches](a-cheap-exchange.md#floods-of-small-saves) came later. The former was not tried here, since at the peak that lag is a wait for a CPU, and build machines would be held back for it again.

## The peak

    bench/compare.sh 'steady:1000 steady:3500 even:1000 peak:1000 peak:4000' ./forkguard /tmp/before/forkguard

Each figure is one run: the p99 of reads / saves, in ms. Nothing failed, or was wrong or lost, in those that have figures. The starred ones were on a disturbed host.

| trace | `2f4f95cf` | chosen | and open trails |
| --- | --- | --- | --- |
| `peak`, 1,000 users | 23/48, 24/51, 19/336 | 27/37, 23/35, 24/33 | 45/64\*, 71/112\*, 29/44, 24/36 |
| `peak`, 4,000 | out of descriptors, three times | 78/115, 66/99, 55/86 | 144/271\*, 114/217\*, 76/128, 53/85 |
| six machines make 60% of the updates | thousands failed | 134/204, 84/119, 100/147 | |
| `steady`, 1,000 | 45/84, 32/44, 25/41 | 28/42, 35/52, 29/40 | |
| `steady`, 3,500 | 206/346, 85/137, 61/100 | 91/138, 66/98, 75/105 | |
| `even`, 1,000 | 89/132, 74/109, 79/117 | 87/123, 94/139, 83/119 | |
| the same, on another machine | 133/199, 103/150, 113/170, 91/130 | | 107/163\*, 129/190\*, 114/162, 77/110 |

The first version had 72/104, 58/89 and 54/80 with 4,000 users, and 113/166, 115/162 and 85/126 with the six machines.
The new `peak` shows the old fault only as one bad p99 in three. Six equally busy machines over 15 s show it far more clearly, and the cause of that difference was not sought.

**After the ledger's split and the other fixes**, a new seed (9701) gave these, in turn, after a warm-up. Nothing failed, or was wrong or lost. The ranges overlap, and an operation took 400 to 453 µs of CPU on both.

| trace | `eba3fa08` | `c93dc48c` |
| --- | --- | --- |
| `peak`, 1,000 users | 22/36, 17/25, 19/30 | 22/38, 23/37, 17/27 |
| `peak`, 4,000 | 75/125, 44/67, 40/65 | 51/79, 45/70, 33/51 |
| six machines make 60% of the updates | | 63/92, 68/109, 64/93 |

## Descriptors

A device held five: its lock, journal and trail, its session, and for ten seconds the connection that had brought its keys. That connection now closes after 0.1 s.
Opening the trail for each write was tried for all devices ("Have a device hold three descriptors, not five"). It took about 3 µs more for each operation, of 240 to 270, and `even` looked slower.
So the first 1,024 trails of a process stay open. 4,000 users then hold about 13,000 descriptors, and those of large transfers.

## Not reached

A slowly starting pool is refused by its own device, and the largest requests take memory before any scheduler sees them. Light writers still outrun a slow replaying device, as [the floor stays](bugs/a-user-starved-a-replaying-device.md#why-the-floor-stays).
