# Repair that compares sums first

Date: 2027-01-10. Status: current.

**The problem.** A node that starts cannot know what it lacks, so it is not ready until every other node has gone over its own blocks. A round asked the owners about each block, at 65,000 a second.
With two million blocks a node that lacked nothing waited for over a minute, and [at full size](where-the-time-goes.md#pushed-further) for over 100 s. Its death had also begun a round on all 39 others, which did not count.

**What was built.** Names fall into 393,216 ranges, each within one placement group. The pack store keeps a sum for each range as blocks come and go, in 3 MB.
A round sends its sums to their other owners, and asks only about the blocks of ranges that differ. The others are passed over in the packs' tables, at four million a second.
With two million blocks on each of three nodes, the restarted one was ready after 6 s, on a crowded machine. Ten million were not tried.

A node that has missed 30,000 of ten million blocks should cost questions about 7% of them, which is 11 s.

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
