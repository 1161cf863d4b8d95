# Pins at the nodes: who proposes a save's ticket, and how many epochs to make

Date: 2027-01-08. Status: current, but [touch lists](touch-lists.md) have replaced bases and second tickets. [pins.md](pins.md) has the protocol.

**The problem.** Pins take the seal out of a read. They leave the nodes to choose bases, to keep the owners of each pin through every way in which
a ledger can be made, and to pay for a summary of every epoch to every device at work.

## Choices

These were reasoned through, and only the chosen ones were built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| who gives a save its ticket | its own node, in the item that raises the base. A late read and a save that is sent again take the same path | the ledger, when the base passes it. That needs a second replicated table, and saves no hop, since the vouches must meet at some node anyway |
| where the owners of pins are | one table in each checkpoint's target, beside the limits. So a leap, a backup and a rebuild all carry it | with each epoch. No hash covers them, and a ledger that has leapt lacks the epochs |
| owners that are lost | a head is dropped only when its last *known* owner passes it, so such a pin stays with no special case | |
| reads at the cap | declined, and sent again | held at the node. They can fill its memory while the release waits behind them |
| when an epoch is its own base | if all who have had tickets in the last second would replay anyway, or no vouch comes | whenever vouchers are too few. That was built first. But seats are empty for moments in a busy cluster too, and each such epoch makes every read wait |
| the upgrade | a log item says whether a program with pins wrote it | by the program's version. Entries that were committed before the upgrade would then get other headers than clients have seen |

The design had no rule for a cluster that only reads. Its base would never move, and a newcomer would need a summary of every epoch since. So empty epochs
are vouched for in runs of 32, the base follows, and the ledger never lets it fall more than 512 behind.

**That caused a hang.** A seal that was sent again waited for the tip to be vouched for, and nobody was sent the empty epochs at the tip. It was found by reading
the code, after one run of the recorder had hung; that this was the cause is likely, but not shown. `TestNothingWaitsForVouchesThatAreNotDue` has it.

## What each change gains

All from `dev load --no-leases`, 8 s, one run each, six threads for each process, on a 32-core machine that was busy with other work. The load average is given.
Bytes and counts can be trusted. CPU is rough, and p99s say little.

**Pins themselves.** Median in ms, and CPU for an operation in µs.

| | read | save | client | nodes | load average |
| --- | ---: | ---: | ---: | ---: | ---: |
| one user, three nodes: ee36c88 | 3.3 | 4.0 | 1,684 | 9,130 | 40 |
| with pins | 1.4 | 2.2 | 790 | 4,800 | 38 |
| 0.1 of the peak, 1,000 users, five nodes: ee36c88 | 62 | 71 | 553 | 849 | 51 |
| with pins | 11 | 20 | 529 | 762 | 53 |
| 0.25 of the peak: ee36c88 | 572 | 653 | 307 | 387 | 84 |
| with pins | 93 | 145 | 339 | 391 | 75 |

So under load the CPU has **not** halved, which was the aim. At 0.25, a node spends 30% in system calls and 15% in Go's scheduler, and 10% building replies.
Checking signatures is 6%, and applying 6%. What is left is the messages of each entry and each reply.

**Spacing items.** At 0.15 of the peak.

| | bytes for an operation | for a save | client | nodes | read | save |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| one node, 300 users: no least gap | 8,969 | 5,163 | 468 | 285 | 2.1 | 4.3 |
| 1 ms while 32 sessions are at work (**chosen**) | 4,183 | 2,383 | 367 | 194 | 2.2 | 4.5 |
| five nodes, 500 users: none | 4,151 | 2,566 | 336 | 498 | 9.2 | 17 |
| 1 ms (**chosen**) | 4,063 | 2,594 | 338 | 496 | 8.0 | 15 |
| 2 ms | 4,052 | 2,545 | 327 | 451 | 13 | 22 |
| 1 ms, and the leader's pace at 2.5 ms in place of 1.3 | 3,420 | 2,078 | 311 | 408 | 12 | 22 |

The leader's pace holds only for items from several nodes, so a single node made an epoch for each sync. With five, the gap gains nothing here, as commits were slower than that.
The last two rows save up to 18% of the nodes' CPU, but cost latency, which comes first. They ran at a load average of 51, and the two before at 36 and 45, so they deserve a quiet machine.

**Nearer vouchers.** With 100 users 30 ms away, a save's median was 110 ms. With three of them nearby, that of the others was 50 ms, and their reads took 40 ms (load average 170).
A session's distance is the least of its handshake, and of the times from a reply to a frame that names its head.

**Slow vouchers replaced each other without end.** When all clients took seconds, a new voucher was dismissed after 100 ms for being behind the others, whose own predecessors had got them there.
Every reader can now be appointed, so there was always a successor. The first guess, that epochs had become their own bases, was wrong: there were two in 7,000.
A voucher now gets the silence that has lately been usual. At one node of five, appointments fell from about 17 to 4 a second, and replays of each epoch from 5 to 2.3, where 0.6 would do.

**A crowd that was behind grew dearer.** On a quiet machine, 4,000 users at half the peak took 641 and 384 µs and 7 KB for an operation, with a median read of 525 ms. Epochs came at the same rate however slowly
clients took them. The leader's pace is now 1 µs for each device at work, up to 4 ms, or an eighth of the vouchers' delay, up to 11 ms. And while vouchers are slow, a node announces one as it appoints it, or all nodes would fill the seat.
With 3,000 users at 0.2 of the peak, and far too little CPU (load average 170 and 200):

| | bytes for an operation | client | nodes | signatures checked | read, s |
| --- | ---: | ---: | ---: | ---: | ---: |
| neither | 10,979 | 901 | 1,046 | 4.9 | 8.2 |
| both | 5,246 | 554 | 485 | 3.6 | 5.2 |

The two were not measured apart. The price is half the pace for each ticket: about 1.4 ms more for a read with 4,000 devices at work, and twice that for a save. That is computed, not measured.

**Not measured alone:** a spare voucher's signature is not checked, vouches are checked with tables for their keys, and a proof's hashes no longer each escape to the heap.
The profile gave 4% of the CPU for the first two together, and 7% of the allocations for the last.

## What a read leaves on disk

A node's headers, hashes of the history, releases and tallies, with their keys and before compression, all counted against the reads. With 1,000 users and five nodes that
was 46 bytes a read (93,000 reads at 0.2 of the peak, taking 15 s) and 62 (72,000 at 0.15). Those include each run's start and end. It is about 420 bytes for each epoch and 140 for each release,
and nothing for a read itself. So at the peak, with at most 770 epochs and 1,000 releases a second, it should be under 10. That was not measured.

## Open

- With 1,000 homes on one disk and too little CPU, one early run at 0.2 of the peak ended with timeouts, where ee36c88 finished with a median of 4 s (load average about 105 for both).
  Five later runs finished, with medians of 1 to 5 s. The cause of the first was not found.
- Every checkpoint stores the whole tally. That is 25 KB or so, but 10,000 pins of killed devices would add 340 KB to each.
