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

| for one operation, before touch lists | a stat | a save of 1 KB |
| --- | ---: | ---: |
| median wait, µs | 1,400 | 2,360 |
| CPU, µs | 480 | 1,150 |
| times that a thread slept | 9.5 | 22 |
| goroutines started | 0 | 2 |
| calls to read, to write and to sync | 2, 4, 1 | 2, 10, 2 |
| signatures made and checked | 0.05, 1 | 2, 2 |
| allocations, and their KB | 54, 12 | 145, 24 |
| KB on the network, and to the disk | 2.4, 2.8 | 3.6, 12.7 |

A lone operation takes twice the CPU of one at the peak, probably because every core that it uses is cold, and Go wakes threads that find no work.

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
| **The trail is written only when the window moves** (485e706a) | % of the devices' CPU, with 4,000 users | 4.5 | not measured |
| **A device does not check its own signature in a replay** (the same) | checks for a lone save | 2 | 1, by the code |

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

With 4,000 users, before touch lists and the last two changes, an operation took 263 µs on devices. Checking signatures was 23% of that, system calls 16%, hashing about 10% and allocation 5%. No other part was over 5%.
An operation has about half a reply, and each reply needs a socket's write and two reads, a signature's check, some dozens of hashes, two writes and a sync. None of those can go without a promise.

The load tool's devices share one table for each signer, as they did before. A real device that reads a few times a second would seldom have one for a voucher, and would pay about twice as much for that check.
