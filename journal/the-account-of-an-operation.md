# The account of an operation, with the kernel

Date: 2027-01-10. Status: current. **The aim of half the CPU is missed, and we found no design that keeps the promises and reaches it.**

## The problem

At the peak an operation cost 202 µs on devices and 159 on nodes. The aim is 200 together, and the floor was put at 100.
Earlier accounts of [devices](the-cost-of-an-exchange.md) and [nodes](a-cheap-exchange.md) came from Go's profiler, which sees little of the kernel, and nothing of the thread that watches the others.

This one is from `perf record -e cpu-clock -g` over all processes, cut to the replay. It ran `dev load --quick-check` on saved traces of 8 s, with five nodes, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else.
A figure is one run, unless it says otherwise, and a pair such as 8/14 is the p99 of reads and of saves, in ms. Nothing failed or was wrong. Figures marked "busy" are from a crowded Xeon, and only their ratios mean anything.

## The account

This is the peak with 1,000 users, after the changes below. It was the machine's first large run, which added about 8 µs to the nodes' wake-ups and 2 to the devices' files.

| µs an operation | devices | nodes | the floor, for both |
| --- | ---: | ---: | ---: |
| making and checking signatures | 35 | 7 | 46 |
| SHA-256 | 21 | 5 | 27 |
| the kernel: sockets | 14 | 25 | 21 for these three |
| the kernel: files and syncs | 12 | 12 | |
| TLS, AES and frames | 10 | 11 | |
| waking and scheduling threads, in Go and in the kernel | 28 | 35 | not counted |
| allocation, page faults, stacks and collection | 14 | 15 | not counted |
| coding and copying | 20 | 16 | not counted |
| walking tries | 9 | 15 | not counted |
| all else: some 30 packages, of which none has over 9 | 37 | 26 | not counted |
| the load tool's own code | 4 | | |
| **all** | **204** | **167** | **94** |

**Signatures and hashes are at their floor already.** The floor leaves out 60% of the work, which no program could do for nothing. Some of the devices' wake-ups are the load tool's, which hands each operation to a goroutine.

By call stack, in runs before the changes:

| a save, which is 4.8% of the operations | µs | a read | µs |
| --- | ---: | --- | ---: |
| its device | 250 | its device: the call and the request | 52 |
| three vouchers | 380 | its device: the reply, of which signatures are 20 | 80 |
| four spot checks | 340 | its node: the request and the block | 28 |
| its node takes it | 100 | its node: the reply | 38 |
| five nodes apply and store it | 480 | the log, the beat and wake-ups, which saves share | 100 |
| vouches pass between nodes | 230 | | |
| **all** | **1,780** | **all** | **300** |

Replies were shared out between reads and saves by estimate. An operation takes 0.65 requests and 0.5 replies. With 4,000 users, devices check more vouches and hash more summaries, for about 40 µs more.

## What each change gains

| change | what it moves | before | after |
| --- | --- | ---: | ---: |
| **Touch lists lie side by side** (`format.TouchLog`), and four names are compared at once | µs to hold a read against 480 paths (busy) | 4.7 | 1.9 |
| **Lists of hashes are coded in one move** | µs to write and read a receipt (busy) | 5.8 | 3.5 |
| **No header is hashed twice for a reply**, and a jump starts from the last receipt | headers hashed for a lone read, by the code | 6 | 1 |
| **The tags of a directory's path are made once** | share of the peak's reads that make only one tag | 0 | 81% |
| **Devices' sockets make raw system calls** | not timed alone | | |
| **A call between nodes is written by its caller** | goroutines for fetching a block, by the code | 4 | 3 |
| **A save's outcome is one entry of the journal** | entries | 2 | 1 |
| **Any check uses its key's table, if there is one** | a node's check of a lone user's save | plain | by table |

Raw calls had been meant for devices too, but the wrapper that counts their bytes hid the socket. So did one of the load tool's, and removing that is its only change.

**Together they gain about 2%, which is hardly more than the noise.** These ran in turn on a new trace, after a warm-up. `671874bd` also has the day's work on applying.
The host took 1 to 5% of the cores' time. On a quiet one, and another trace, one run with the first three changes and the raw calls had p99s of 13 and 16.

| the peak | code | reads' p99, ms | saves' p99 | µs on devices | on nodes |
| --- | --- | --- | --- | --- | --- |
| 1,000 users | `47ab0298` | 47, 34, 37 | 67, 47, 52 | 234, 235, 237 | 167, 171, 172 |
| | `bf31d017`, before these changes | 42, 27, 18 | 51, 38, 22 | 211, 218, 214 | 153, 159, 161 |
| | `671874bd` | 28, 27, 23 | 40, 32, 29 | 210, 211, 210 | 159, 156, 157 |
| 4,000 users, one run | `671874bd` | 29 | 44 | 241 | 167 |

## What was tried or counted, and left

| idea | what we found |
| --- | --- |
| Leave out of a proof what the device has verified before | Only 5% of stats and reads repeat one of the same user's within the time for which a state is kept. Of the entries that are listed, 0.6% are in a listing that the user has had, unchanged. |
| Fewer and larger requests: a beat of 1 ms, and 0.9 ms for a busy device's batch | 11% fewer requests, and 198 + 159 µs against 199 + 159. |
| 16 sessions for each worker, not 6 | 200 + 156 µs, and p99s of 14/17 against 13/16. |
| Three threads for each node, not five | 202 + 153 µs, and p99s of 36/44. |
| Tables with digits of eight bits, and point addition of our own on `filippo.io/edwards25519` | 23 µs a check against 32 (busy), which is 6 µs an operation. It takes 490 KB for each key, and adds curve arithmetic to what safety rests on. With that library's own addition there is no gain. |
| A running hash of summaries | It could spare at most the history's branches: 3 µs an operation with 4,000 users. |
| Saves without the frontend's mutex, and no second tickets | Neither shows in the profile. |
| Spot checks that take a device's last signature for all before it | By estimate 3 µs. A spot check would then pass epochs that a voucher calls false. |
| Huge pages for all of the load tool's heap | Devices took 193 µs against 199. That gain would be the tool's alone, so it was not kept. |

**A wrong guess.** We expected the nodes' wake-ups to follow the number of beats and of workers. A third fewer beats changed nothing. Go's threads look for work before they sleep, so what one saves the others probably spend.

## A lone user's save

A throwaway build noted the time at 18 points in all processes. These are medians for three nodes, with the home in memory and the device on a follower. On the leader it took 1,720 µs.

| step | µs |
| --- | ---: |
| the device encrypts, signs and journals | 107 |
| to its node | 120 |
| the node checks the signature, and looks at its disk's space | 99 |
| to the leader, and on to the followers | 325 |
| their write and sync | 364 |
| to the leader, and its word back | 251 |
| applying, of which keeping the block is 74 | 174 |
| the reply is built, signed and sent | 159 |
| the device replays the epoch and vouches for it | 181 |
| it journals, wakes the caller, sends the vouch and notes the save | 146 |
| **all** | **1,926** |

No step waits for a timer or for the pace. There are six hops of about 130 µs, each of which wakes an idle core, and one sync. Those come to 1.1 ms, so **half of etcd's 1.5 ms is out of reach** with a log that is synced before the answer.
Only applying and replaying during the sync would gain much, about 0.4 ms. A ledger would then have to undo epochs, and a device to hold a head that nobody has signed.
In one run, [counting commits at the followers](fewer-hops.md) gained nothing here.

## Homes on a disk

`dev load --keep DIR` puts them there. These runs had all homes on the one virtual disk that the nodes use.

| median / p99, ms | homes in memory | on the disk | a device's sync |
| --- | --- | --- | ---: |
| one user: reads; saves | 1.4 / 2.0; 2.0 / 3.1 | 1.7 / 2.5; 2.7 / 4.0 | 0.25 |
| a quarter of the peak | 3.5 / 7.2; 4.8 / 9.7 | 5.9 / 12; 8.8 / 19 | 1.2 |

A read waits for one sync and a save for two, and each is a promise. The second row has 11,000 syncs a second on one disk, which also doubled the log's. Real devices share no disk, so the first row is the one to add.

## What stands in the way

- **No row of the account is over a sixth.** If waking threads and allocating cost nothing at all, an operation would still take 280 µs.
- Half of the reads have a reply to themselves. Each such reply needs a signature's check, about 100 hashes, a message each way and a sync.
- **At a quarter of the peak, the slow reads are those that are ordered slowly.** The 4% that spent over 4 ms at their nodes took 4.3 ms to be ordered, against 2.1 for all, and 0.4 to be answered. Five logs share one disk there.
- **The p99 of a short run is largely that of its first quarter of a second**, in which an idle cluster meets the whole peak. That slice had 47 to 79 ms in all nine runs with 1,000 users, with old and new code alike.
  With 4,000 users it had 79 ms, the next five 15 or 16, and the whole run 29. A node learns only once a second that it is crowded, and which devices are too busy to vouch, and the load tool starts with no workers. We did not find out which of those matters.
