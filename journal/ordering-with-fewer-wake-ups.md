# Ordering with fewer wake-ups

Date: 2027-01-10. Status: current.

**The problem.** On one machine an item took 2.5 ms to be ordered, with CPU to spare, and the aim is about 1. Five nodes exchanged about 30 messages for an entry, and woke a goroutine to write each.

**What was built.**

- Whoever brings an event now writes the messages that follow from it, if the socket takes them at once (`wire.Conn.TrySend`). A link's goroutine is left with probes, large frames and full sockets.
- Where a quorum's round trip is under 0.5 ms, followers no longer [count commits](fewer-hops.md) for themselves. By counting, that leaves 12 of an entry's 24 messages, for one more hop.

**Neither was timed alone.** With all of the day's changes, at a quarter of the peak with 1,000 users, three runs in turn gave these means, in ms:

| | `47ab0298` | `4c94cfc5` |
| --- | ---: | ---: |
| entries a second | 490 | 660 |
| the wait for the node's next item | 0.53 | 0.10 |
| ordering | 2.46 | 2.15 |
| of which: the entry's first item waits for the pace | | 1.33 |
| the commit, with its sync of 0.49 | | 0.86 |
| applying | 0.24 | 0.21 |

**The aim is missed.** A commit and applying take 1.07 ms, and the rest is the pace, which [costs each device bytes and CPU](the-pace-of-epochs.md).

**What lost.**

- *Other ways to sync.* `O_DIRECT`, `O_DSYNC` and both took 0.22 to 0.25 ms alone, like `fdatasync`, and 0.44 to 0.54 with five logs on one disk. So half of the sync is that five nodes share a disk. The trial was a loop of 300 writes, and no part of the product.
- *Timing a node's items to arrive just before the leader's next entry* was not built. It would gain about 0.35 ms, but an item that is late for its entry waits a whole pace, and on a busy machine many would be.
