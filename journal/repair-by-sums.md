# Repair that compares sums first

Date: 2027-01-10. Status: current.

**The problem.** A node that starts cannot know what it lacks, so it is not ready until every other node has gone over its own blocks. A round asked the owners about each block, at 65,000 a second.
With two million blocks a node that lacked nothing waited for over a minute, and [at full size](where-the-time-goes.md#pushed-further) for over 100 s. Its death had also begun a round on all 39 others, which did not count.

**What was built.** Names fall into 393,216 ranges, each within one placement group. The pack store keeps a sum for each range as blocks come and go, in 3 MB.
A round sends its sums to their other owners, and asks only about the blocks of ranges that differ. The others are passed over in the packs' tables, at four million a second.
With two million blocks on each of three nodes, the restarted one was ready after 6 s, on a crowded machine.

**Why it is safe.**

- Sums only spare questions. A copy is still dropped only on the owners' word about that very block.
- A node confirms no sum while a pack cannot be synced or a block cannot be read, as it would then deny single blocks.
- Sums have no key, because nodes share no secret. Someone who chooses many blocks, and which nodes lack them, could hide a missing copy. So the hourly round still asks about every block. It gives way to a node that asks to be refilled.
- Only that round now passes on when blocks were last used. No sweep relied on that: a restart forgets those times anyway.

**Not built.**

- *A higher budget.* Questions cost two nodes some microseconds each, so ten million would still take half a minute, and take it from users just after a failure.
- *Sums worked out for each round.* They could have a key, but every asker would make its peers read all their tables.
- *A record of what a node has missed.* The node cannot trust its disk, and the others cannot know what that holds.

Ranges with an owner that counts as dead are still asked about block by block, since their copies go to stand-ins.

## Ten million blocks

Three things still grew with the store.

- A round listed every block even if all sums agreed, and did so again and again while a node was down. It now compares again each time that it has listed four times as many, newest packs first, and stops once they agree.
- A sweep kept repair out until it had ended, and its listing alone is paced to 40 s. It now gives way whenever it pauses.
- Only four packs were opened at a time.

| | open | ready |
| --- | ---: | ---: |
| it lacks nothing | 2.4 s | 3.0 s |
| it has missed 30,000 | 2.2 s | 4.3 s |
| a peer is sweeping | 2.5 s | 3.1 s |

That is one run of `BenchmarkRestart`: three stores on six cores, with their packs in memory. `bf31d017` did not finish it within 100 s, so there is no figure for that. The changes were not timed apart.
A whole node, with ten million files and 9.8 million blocks, was ready 4.1 and 4.5 s after its start. It had eight threads on a crowded machine, a warm cache, and no load. A cold disk must also read 400 MB of tables.

**A round of collection** on those nodes took 42 s of CPU in its first 110 s, and had not ended. Lookups in the index were 25 s, at about 0.7 µs each, since each step of a binary search missed the cache.
Of all that, 16 s went into looking for garbage in packs that had none, with no pacing. Lookups now start where the fingerprint says, and such packs are passed over.
**The gain was not measured**, nor whether this is what had doubled the p99.

**What still grows.** A sweep lists all blocks twice and reads the whole tree, and the census reads the whole tree after each restart of a node. Both are paced, and no node's readiness waits for them.
