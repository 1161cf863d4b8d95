# What an exchange costs a device

Date: 2027-01-10. Status: current.

**The problem.** At the peak an operation took about 260 µs on devices and 160 on nodes, against a floor of 100 in all, and on one machine the p99 was mostly the wait for a core. The aim was half.
**The devices' part is not halved.** This entry has what was removed, and what is left.

Timings are from a 32-core virtual machine (AMD EPYC) that ran nothing else, with `dev load --quick-check` on one saved trace of the peak, five nodes, and homes in memory. Nothing failed, or was wrong or lost.
Those marked "busy" are from a crowded Xeon, and only their ratios mean anything.

## A wrong guess

We expected most of it to be plumbing: hops between goroutines, wake-ups, timers and locks. An earlier trial with nearly all checks taken out had hardly lowered the CPU for an operation.
But that figure is elastic. Devices that run sooner put fewer reads into each reply, and so make more exchanges. The profile says otherwise (busy, 1,000 users, before any change):

| part of the devices' CPU | % |
| --- | ---: |
| signatures: vouches, receipts, replays and spot checks, signing | 11, 8, 10, 6 |
| SHA-256 | 11 |
| system calls | 10 |
| allocation, of 21 KB in 90 objects | 6 |
| the scheduler, channels, timers and locks | about 3 |

The path of a read was already direct. Its caller sends it. The goroutine that reads the socket verifies the reply, writes the journal and wakes the caller, who syncs. That is one hop, and no goroutine, timer or context of its own.
The machines had no counters for instructions or cache misses.

`go test ./internal/lab/bench -run - -bench Exchange` counts the rest, for one user with a home on disk, and three nodes in other processes:

| for one operation, at c6abe756; one run | a stat | a save of 1 KB |
| --- | ---: | ---: |
| median wait, µs | 1,460 | 2,140 |
| CPU, µs | 460 | 930 |
| times that a thread slept | 9 | 18 |
| goroutines started | 0 | 1 |
| calls to read, to write and to sync | 2, 3, 1 | 2, 10, 2 |
| signatures made and checked | 0.05, 1 | 2, 1 |
| allocations, and their KB | 43, 9 | 142, 22 |
| KB on the network, and to the disk | 1.9, 3.0 | 3.7, 13.1 |

A lone stat takes nearly twice the CPU of an operation at the peak, probably because every core that it uses is cold, and Go wakes threads that find no work.

## What each change gains

| change | what it moves | before | after |
| --- | --- | ---: | ---: |
| **Only reads that serve as releases are signed** (bf14e2ec) | signatures made for an operation at the peak | 0.59 to 0.65 | 0.09 |
| **A branch is padded by hand** (3d04ce8e) | ns to hash it (busy) | 200 | 155 |
| **Claims and tickets are hashed with no allocation** (the same) | objects for a lone read, and a save | 64, 173 | 54, 145 |
| **A batch multiplies each key once** (81ba0f25) | ms for 320 signatures by 160 keys (busy, best of 25) | 5.7 | 4.7 |
| | µs for 12 by 8 keys, and by 12 | 445, 480 | 370, 510 |
| those four together, with 1,000 users | µs an operation on devices, in three runs | 243, 234, 231 | 223, 220, 222 |
| | p99 of reads, ms | 59, 31, 26 | 22, 43, 25 |
| **A busy device's journal lasts for seconds** (165b732c) | p99 of writing and syncing 10 KB on a disk, µs | 915, 921, 882 | 576, 499, 494 |
| and its padding grows with it | | | 387, 355, 373 |
| **The trail is written only when the window moves** (485e706a) | % of the devices' CPU, with 4,000 users | 4.5 | 0.3 |
| **A device does not check its own signature in a replay** (the same) | checks for a lone save | 2 | 1 |

The p99s of the peak follow the host's disturbance, and show no gain. None of these gains is the load tool's, which did not change.

- **Unsigned reads.** A device signs one read a second, or one in 64, and none while it has no pin to end. In a team of up to 64 it signs all: it sends no releases there, so a command would otherwise leave up to a second of pins in everybody's notes.
- **The journal.** A build machine filled its 512 KB several times a second, and each new file held up all its calls for two syncs. The file may now grow to 16 MB, or a 64th of the free space, and is shortened on closing.
- **The trail.** Each reply wrote the hashes of its epochs twice, to the journal and to the trail. The trail now gets only what the window lets go, and notes read the window first.

## Do busy devices queue behind themselves?

On [separate machines](where-the-time-goes.md), devices with 32 or more operations under way had 70% of the slowest reads. But any stall puts a fast device into that class.
So we gave one device half of 0.15 times the peak, about 5,000 reads and 270 saves a second, with CPU to spare (`--users 100 --scale 0.15`, one run, before touch lists):

| median / p99, ms | reads | saves |
| --- | --- | --- |
| the user was idle | 2.8 / 5.2 | 5.9 / 9.3 |
| it had a few under way | 3.2 / 6.9 | 6.5 / 10.6 |
| it had 32 or more | 3.5 / 8.3 | 6.8 / 11.5 |

Verifying one reply at a time costs it 3 ms at the p99, and not 100. The tail on separate machines is more likely that of the node which the busiest device happens to use. That was not shown.

## What lost, or was left

| idea | why not |
| --- | --- |
| Tables of our own with digits of eight bits, and an inversion in variable time | Their parts add up to about 18 µs a check against 26 (busy), with warm caches. They take 480 KB for each key and curve arithmetic of our own, for about 3% of the CPU. [Narrower ones](doing-less.md#what-lost) lost outright. |
| AVX-512 for checks | The only Go libraries that we found for this curve use AVX2 or no vectors. Field arithmetic of our own would add to what safety rests on, so it was not built. |
| Padding all short hashes by hand, and an HMAC of our own for names | 160 ns against 177, and 245 against 240 (busy). Only the branch, whose length is fixed, gains. |
| One write for a journal's record, with its sync mark folded into the next | Damage to the last synced record would then pass for a torn write. It would save under 1%. |
| Sending a busy device's reads when its next reply comes | It saves a tenth to a quarter of a request for each operation, but each read waits up to a whole epoch more. |

## What stands in the way

These ran in turn with 4,000 users. c6abe756 also has touch lists and the nodes' beat, so the gain in the waits is mostly not that of the changes above. The host held up the older program's runs more.

| | 47ab0298 | c6abe756 |
| --- | --- | --- |
| reads, median / p99, ms | 38 / 108, 23 / 81, 31 / 101 | 9.8 / 51, 12 / 51, 12 / 50 |
| saves | 74 / 197, 43 / 138, 58 / 162 | 13 / 65, 15 / 74, 16 / 75 |
| µs an operation on devices | 259, 264, 265 | 244, 256, 252 |
| and on nodes | 175, 175, 172 | 170, 176, 171 |
| syncs of a journal for an operation, which follow the replies | 0.43, 0.50, 0.46 | 0.61, 0.58, 0.58 |
| a save's bytes beyond its contents | 1,470, 1,550, 1,490 | 1,850, 1,720, 1,830 |

**An exchange costs about a quarter less, and the devices spend that on more exchanges.** So the CPU for an operation fell by only 5%, and the p99s are 0.4 to 0.5 of what they were.
In an open loop that fills the cores, it will stay so until each read has a reply to itself.

| what is left, in % of the devices' CPU | |
| --- | ---: |
| checking signatures: of nodes and vouchers, and in replays and spot checks | 14, 8 |
| system calls | 12 |
| SHA-256 | 10 |
| allocation | 5 |
| decoding; listings; turning paths into tags | 4, 4, 3 |
| the scheduler | 2 |

Each reply needs a socket's write and two reads, a signature's check, some dozens of hashes, two writes and a sync. None of those can go without a promise. If the first three rows cost nothing, the devices would still take over half of what they do.

**A lone user's save misses its aim of half of etcd's.** With three nodes and the home in memory, its medians were 2.03, 1.97 and 2.04 ms, and etcd's 1.52, 1.75 and 1.52 (`bench/peers.sh etcd -- --generate solo --nodes 3 --users 1`).
A lone read that goes to the nodes takes 1.3 ms, which is also the pace of epochs. We did not find where the rest of a save's time goes.

A save's bytes are within the aim of 3 KB at the peak. They grow with the epochs that pass between a device's operations, so they were not within it [on slower or even traffic](the-pace-of-epochs.md#the-pace), which was not run again.

The load tool's devices share one table for each signer, as they did before. A real device that reads a few times a second would seldom have one for a voucher, and would pay about twice as much for that check.
