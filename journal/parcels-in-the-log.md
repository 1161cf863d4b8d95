# Small blocks as parcels in the log

Date: 2027-01-08. Status: current.

A small block [rides in the log](small-files.md), which spares its save a round trip. It went to all 40 nodes, and each hashed it, cached it, and asked its three owners whether they had it.
At 30,000 saves of 1 KB a second, that is 30 MB/s into every node, and 260 out of each relay. These are sums, and not measurements.

| design | copies sent, of 40 nodes | the catch |
| --- | ---: | --- |
| in the log, to all | 40 | the above |
| stored first | 3 | a round trip and a sync more: 2 ms |
| stored while the update is ordered | 3 | if the node and the device die, a file is replaced by one that nobody has |
| **in the voters' logs, and fed only to its owners** | 8 | learners' logs differ from the voters' |

The proposer names each block's keepers, so a relay only filters, and hashes nothing.

## Why nothing is lost

A committed entry is whole on a quorum's disks, as before. Each voter holds its blocks until two owners confirm them, or else writes them itself, as before.

What is new is that a learner can become the leader, and give a snapshot that covers blocks of which it never heard. A voter that takes it would drop entries that it has not applied.
We first tried to forbid that, by promoting a learner only once a whole node's checkpoint had passed its thin entries. Each version had a window, between the learner's report and the change.
A gossiped mark below which logs may be cut had another, through snapshots.

The rule that stayed is local: **before a node skips entries, it makes their parcels durable**, committed or not. That goes for a snapshot and for a rebuild.
A node that is fed an entry which was thinned for another asks all nodes for a round of repair.

## The price

A reader's node must now fetch a new block from an owner. And if a quorum of the voters is destroyed within a checkpoint of a save, its block is on its owners alone, where it was in every node's memory.
So parcels are used from 16 nodes on, as relays are. With 20 nodes on one machine, the trace `faults` at 3% of the peak failed and lost nothing in 74,644 operations.
Parcels have not been timed on separate machines, and the log's simulator does not propose any.

**A rejoin.** It set the log aside with blocks that the rebuilt cluster might lack. The node now stores every small block of its old logs at that start, and collection frees those that nothing uses.
Asking the running node to do so first would miss one that is stopped. `TestARejoinKeepsTheSmallFilesThatOnlyItsLogHas` failed without this, with 3 nodes and with 16.
