# The sweeps that a purge waits for

**The problem.** A purge signs the roots of a file's versions, and [cannot name one that has expired](bugs/a-purge-left-refused-saves.md). Only a sweep frees that. While sweeps failed, `purge` exited with 0, and a device that had looked the version up could still read it.

**The decision.** Each node says in its status up to which size of the history it has freed what was replaced. `purge` erases what it can name, and then fails unless every node has come as far as the horizon.
That is the servers' own word, which is enough: a dishonest one can keep the ciphertext anyway.

**"A sweep has finished since the horizon moved" was the first try, and is false** in five ways. The first two were found by reading the version back after the purge had succeeded, and the others by reading the code.

| why the version stayed | what is done now |
| --- | --- |
| A sweep spares what was used lately, on S3 with six seconds more. | A node notes the history's size at each round, and goes by the size that it had by then. |
| While the horizon is warm, the ledger keeps all from the checkpoint before it, and sweeps kept those files. | A node claims only that checkpoint. Once the horizon is at rest, it sweeps by the states that clients may ask for, and the recent scratch files. |
| The caches of other nodes kept it, in memory and with S3 on disk. | Each sweep clears the first, and drops garbage from the second. |
| A restart brings back freed blocks whose packs were not rewritten, and takes them for new. | The figure is not kept over a restart, and counts no time before it. |
| When retention grows, the next round may be a day away, or never come. | Rounds keep their old pace until they have caught up, and spare all that was used after the horizon. Sparing only what was used after the change made an open upload void, since its client goes by the new period at once. |

Sweeping by the served states in every round would be simpler. It was not tried, since it reads the whole tree a second time, and with a retention of more than five minutes the horizon is cold, where sweeps are exact already.

**The cost.** After any node's restart, `purge` exits with 1 for up to three rounds, on a file system that has expired history. Rewriting every pack that has garbage would end that, for a copy of up to all blocks.

**Tests.** `TestAPurgeErasesAVersionThatHasExpired`, `TestAPurgeSucceedsOnlyWhileEveryNodeHasFreedWhatExpired`, `TestSweepsLeaveNoGarbageInAnyCache` and `purge-succeeds-while-a-node-may-hold-an-expired-version`.
`TestThePastUnderRandomRules` showed that scratch directories needed the exact sweep too.
