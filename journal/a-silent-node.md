# A node that falls silent is left in 150 ms

Date: 2027-01-10. Status: current.

**The problem.** A killed node closes its connections, and costs about 50 ms. One that is paused, cut off or without power closes none. A silent leader then stopped everybody for
Raft's timeout of 350 to 700 ms, and the clients of any silent node waited 500 to 625 ms. One such fault in half a minute is over 1% of the operations, so it alone set the p99.

## The leader

| option | |
| --- | --- |
| Shorten Raft's timeout | A busy machine often stalls for 100 ms, and each stall would be an election. Not built |
| A failure detector that learns the distribution of gaps | Gaps have a long tail, which a mean and a deviation do not show. Not built |
| **Be quick only with a leader that has been steady** | Chosen: `raftlog/watch.go` |

A voter that has heard the leader for two seconds without a gap of 100 ms, and with 50 entries in each, takes 125 ms of silence for its end. It then does what it does when the leader's connection closes.
Pre-votes keep one voter from deposing a leader that the others hear. Any gap starts the two seconds again. In the simulation, eight stalls of 200 ms, a second apart, cost one election, and eight without that rule.

## The clients

| option | |
| --- | --- |
| Give a node up sooner | A gap in the device's own link would cost its session, and all that is under way would be done twice. Not built |
| Send each late read to a second node | A device has one chain of replies, so this needs a second verifier's state. It would also help with a node that is only slow. Not built |
| **Dial a second node early, and move only if it answers before the first does** | Chosen: `device/standby.go` |

Nodes now send heartbeats every 50 ms, not 100. A device dials after 120 ms of silence and six of its usual waits, at most once in five seconds. A false alarm costs one handshake.
The clients of a lost leader arrive while its successor is being elected, so a node that was ready a moment ago lets them wait, where it used to refuse them.

## The numbers

Nine seconds of the peak with 1,000 users on five nodes, with one fault that is healed after three. These are three runs in turn with the parent, after a warm-up, on a quiet machine of 32 cores. Nothing failed, or was wrong or lost.

    DURATION=9 bench/faults.sh ./forkguard 'pause:leader cut:any'

| ms | before | after |
| --- | --- | --- |
| paused leader: the longest time in which nothing ended | 365, 456, 457 | 158, 167, 171 |
| the same: p99 of reads | 361, 447, 449 | 96, 117, 127 |
| the same: p99 of saves | 372, 443, 492 | 108, 127, 127 |
| cut follower: the longest save | 616, 636, 637 | 156, 164 |
| the same: p99 of reads | 20, 148, 183 | 14, 15 |

The first row is the gain of the leader's part alone, and the fourth that of the clients' part. In the third run after, `any` drew the leader, with a p99 of 107. The CPU was the same to within 1%.

## What those runs showed next

- **The longest read took 1.5 s in every run.** That is the timeout of a call to the archive, which has a connection of its own. It is now closed when the session leaves that node.
  A device that has only such a call under way still waits for the timeout.
- **In three runs of eight, waits rose to 350 to 500 ms just after the node came back.** A voter stayed ready however far behind it was, so devices that chose it waited while it caught up.
  It learnt how far the leader was only from a message that is left out on fast networks. The simulation shows that fault, and `raftlog/level.go` mends it.

With both mended, four more runs had no wait of over 31 ms at the 99th percentile after the node came back. The longest read took 219 to 239 ms in three of them, and 1.6 s in the fourth. The two were not timed apart.

## A device's window

At three times the peak, 40 nodes refused work while applying was half idle. The first guess was the nodes' scheduler, which gives saves half of the time.
One machine showed the cause, with one build machine as busy as the busiest there and 40 ms of delay: its saves took 95 ms at the servers and 514 in all.
A device had at most 64 updates in flight, so it could save 670 a second, and refused the rest along with its reads.
That was not the whole answer: at full size [the machines of the busiest users were starved too](where-the-time-goes.md#fifteen-minutes-and-the-machines-hosts).

The default is now 248, which is what nodes already allowed. The price is in the [threat model](../docs/threat-model.md): that many can land on both sides of a fork, if a program has them in flight at once.
To put several callers' updates in one structure would lift the limit altogether, but they would then fail together.
