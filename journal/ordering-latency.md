# From proposing an item to applying it

All figures are from `go test ./internal/server/raftlog -run - -bench .`: every node in one process, with TLS on
loopback and real syncs on one disk, on a 32-core machine that had other work. Items are 500 bytes.

One proposer, on a follower: the median is 0.16 ms with one node, 0.55 ms with three and 0.67 ms with five
(p99 0.54, 1.1 and 1.4 ms).

## Learners are outside Raft

As a Raft learner, a node costs the leader four messages an entry, and syncs each. Ours get committed entries
on a stream, at one write an entry, and answer nothing. That choice was made by counting, not by measuring.

At first they still wrote entries to disk, unsynced, which I took to be free (commit 784a979). With 40 nodes
and 20,000 items a second, p99 was 150 to 185 ms: 35 learners flushed their files on the voters' disk. Now a
learner writes only where its log starts, and the rest when it is about to vote. Then p99 was 6 to 21 ms.

## Pacing

One entry is in flight at a time. `Pace` adds a least interval, but only while proposals overlap.
At 20,000 items a second, with the cores of all nodes and of the load together:

| nodes | pace | entries/s | median ms | p99 ms | cores |
| --- | --- | --- | --- | --- | --- |
| 5 | 0 | 1,600 | 1.2 | 3.7 | 4.1 |
| 5 | 1 ms | 840 | 1.6 | 3.8 | 3.5 |
| 5 | 2 ms | 410 | 3.0 | 4.5 | 2.4 |
| 40 | 0 | 1,220 | 1.8 | 7.9 (21 in another run) | 9.0 |
| 40 | 1 ms | 910 | 1.9 | 6.1 (14) | 7.6 |
| 40 | 2 ms | 460 | 2.8 | 8.4 (9.1) | 6.5 |

One millisecond halves the history of five nodes for 0.4 ms. More than half of the CPU goes to system calls
and to waking goroutines, so fewer and larger items would save the most.

## Failover

From the leader's failure to a learner's next applied item, 15 times each:

| fault | median | worst |
| --- | --- | --- |
| killed | 40 ms | 312 ms |
| cut off | 363 ms | 473 ms |
| paused | 409 ms | 866 ms |

The election timeout is 350 to 700 ms. A kill is quicker because a closed connection starts a pre-vote at
once, which does no harm if the leader lives. Five nodes that shared two cores with eight busy loops had no
election in 20 s at 5,000 items a second.

With one connection per peer, a 16 MB item held up the heartbeats behind it, and under the race detector it
deposed the leader each time. Entries now have a connection of their own.
That is enough in an ordinary build (no election in three runs). Under the race detector such an item can
still cause one, probably because the leader copies it twice while it holds the log's mutex.

## Later: pace only a crowd

Holding entries back whenever two proposals overlapped made one client with a few threads wait for company
that never came. Pace now holds only for 50 ms after an entry of four items or more, which one node cannot
make by itself. One client on three nodes, alternating a stat and a save, on a busy machine, three runs each:

| threads | before, for each call | after |
| --- | --- | --- |
| 2 | 2.9, 3.0, 3.3 ms | 1.7, 2.3, 3.1 ms |
| 8 | 4.7, 5.7, 5.9 ms | 3.1, 3.6, 4.5 ms |
| 32 | 6.7, 7.8, 9.5 ms | 5.3, 7.1, 7.9 ms |

Relays, several entries in flight and followers that count commits came later still: [fewer-hops.md](fewer-hops.md).
