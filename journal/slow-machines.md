# A slow leader, relay or node gives way

Date: 2027-01-08. Status: current.

**The problem.** A node that was slow but alive kept its clients, and its lead. Timeouts never fired, since it did answer.

All figures are single runs on one 32-core machine with a load average of 100 to 140, so only large differences mean anything.
The runs before and after were made at the same time. They have 60 users, 2% of the peak and no leases:

    internal/lab/cluster/sicken.sh ./forkguard stutter-2 leader 5

| fault, in five nodes | each second's read p99 without it, ms | with it, before | now |
| --- | ---: | ---: | --- |
| a follower runs 10% of the time | 30 to 35 | 187 to 397 | 174, 234 and 108, then 15 to 100 |
| the leader runs 2% of the time | 17 to 24 | 395 to 807 | 590 twice, then 15 to 30 |
| the leader has a slow link | 17 to 41 | 303 to 426 | 95, 340 and 307, then 33 to 58 |
| a follower has a slow link | 21 to 70 | 151 to 324 | 49 and 264, then 23 to 90 |

The fault begins late in the first of those seconds. A slow link is `dev fault DIR slow N`. A slow disk, Machine or relay was tried only in the log's simulation.

## The leader

Each voter measures what it would add as the leader: its round trip to a quorum, and its longest wait for the processor, a write or its Machine (`raftlog/delay.go`).
The leader hands over when the best of its last four windows of 150 ms is over twice the worst of another voter's, plus 10 ms.

| option | why not |
| --- | --- |
| a fixed limit | a cluster that is slow everywhere would change leaders for ever |
| count slow heartbeats, as `f39a399` did | a process that runs for 4 ms in 200 gets one tick each time, so eight heartbeats take 3.2 s. And while it runs it is fast, so its stalls must be measured as such. Reasoned, not run |
| followers depose the leader | it needs no help from a starved leader, but one follower with a bad link could depose a sound one. A leader too starved to hand over misses the election timeout anyway. Not built |

Leading is itself work, so under overload any leader looks slow: `f39a399` saw 32 hand-overs in six minutes. Both of its remedies are kept. A former leader goes on reporting
its delay as the leader for 30 s, and hand-overs in a row wait 0, 1, 4, 16, 64 and 256 s. The price is that a leader which falls mildly sick just after an overload may stay for that long.

The older rules for a hung disk and a stuck or replaying Machine stay, since they ignore that backoff. Their three planted bugs in the simulation now switch the new rule off too, as it hid them.

A learner drops a relay that is 10 ms late for six heartbeats in a row, and allows the next one more.

## Clients

A client cannot tell whether another node would be better, so the node decides (`frontend/slow.go`). It compares its stalls, and the time from proposing an item to applying it, with the median node's.
After four windows at over twice that, plus 10 ms, it sends its clients away for 5 s. One that comes back may stay. Those four windows, 0.6 to 0.8 s, are what bounds the recovery.
`f39a399` had an empty node order tickets of its own, to see when it was well. Taking clients again after 5 s adds nothing to the history, but a client that arrives then at a node with a slow link waits for those windows again.

This misses a node that is slow in fewer than a third of its windows, and any node in a cluster of two. A node that is much further from the leader than most counts as slow.
In the run with the leader's slow link, clients were sent away twice; which node did so the second time was not recorded. In four runs with three nodes overloaded on one core, no client was sent away and the leader never handed over.

## Vouchers

Nothing was changed. With 900 users and the vouchers paused for 4 s of 8, the read p99 was 14 ms against 12, the save p99 99 against 22, and the longest stall 114 ms.
Saves wait once for the 100 ms after which a voucher is replaced. A wrong turn: `--generate vouchers` showed a p99 of 2.9 s, with 60 users and with 600. That is probably the paused users' own operations, as its traffic is uneven.

## A dead leader, and a partition

With the leader killed, the longest wait was 236 ms before, and 193, 266 and 463 ms after, against an aim of 250. Seconds with no fault reached 160 ms. Nothing here bears on it: voters already campaign as soon as the leader's connection closes.

After a failure a device now dials a further node every sixth of its timeout, and other zones first (`device/dial.go`). It gives each node its turn again after a lie or a whole round of failures, or quick hostile nodes could hide an honest one.

| three of nine are cut off, with the leader | longest wait before | now |
| --- | --- | --- |
| one zone (`lose-a-zone.sh`) | 2.07 s | 0.91 s |
| no zones (`sicken.sh third`) | four calls failed after 30 s; the worst second's p99 was 1.08 s | 0.73 s |

The four probably wanted blocks whose three owners were all cut off, which dialling does not mend. What is left is the 500 ms for which a node may be silent, and an election timeout of 350 to 700 ms.

## Checking the answers

The log's simulation passed 800 new seeds. The campaign passed 14 faults of `slow-link`, `starved-node` and `starved-overload`. The recorder's profile `sick` found no wrong answer with seeds 1 and 2.
But seed 1 broke `no-crash` and `recovery`: a stuttering node logged "stopping" and exited with 0, as it does on SIGINT, SIGTERM or SIGHUP. Who sent a signal is not known.
It [came from outside the run](reviews/attacking-zones-slow-nodes-and-caches.md#the-node-that-stopped-in-the-profile-sick). The first guess, a SIGHUP to an orphaned process group, was wrong.
