# Trying to break rebuilds and catching up

[Cluster ids](../naming-each-cluster.md) and [fetching states and runs](../fetching-states-and-runs.md) were read for weak spots, and then run on real
processes, on a machine with a load of 100 to 260 on about 20 cores. Each test below but the last was seen to fail before its fix.

## What was found

| what happened | cause | now | test |
| --- | --- | --- | --- |
| Four nodes that a rebuild had left out, and that were then removed, came back and served the old history. Nothing would ever have told them. | A node was told only if it hung up on a call, and nobody calls a removed node. | Whoever calls in another cluster's name is told too. | `removed-nodes-come-back-as-the-old-cluster` |
| The same, though they were members and in touch with a rebuilt node. | That node had no leader just then, and only a ready node left others behind. | Any cluster that has worked does. It may have confirmed saves. | `old-cluster-comes-back-while-the-new-has-no-leader` |
| Two rebuilds that knew nothing of each other both served, and neither said a word. | A node with a leader took every foreigner for harmless. | Both say so. Both still serve: see below. | `two-rebuilds-both-work` |
| After a restore was undone, every node said to run `node rejoin`, which set every ledger aside. | The command checked nothing. | It refuses unless a working cluster answers within 15 s. | `old-data-is-put-back-after-a-restore` |
| A rebuild said that it kept a ledger, and the restart set that aside. | An earlier `rejoin` was still due. | A rebuild's order cancels it. | `rebuild-after-a-rejoin-that-was-not-carried-out` |
| A node that was fetching history called it lost, and so counted as ready. A count of blocks passes over lost history. | The others had pruned by a horizon that this node had not saved yet. | It first catches up with the log, and sees whether what is retained has changed. | `TestEpochsThatHaveExpiredElsewhereAreNotCalledLost` |
| One bad block in a ledger of 576 KB kept its node out of the log for 112 s. | At each failed checksum Pebble searches for a flipped bit, and the block held about 400 hashes. | A damaged ledger remembers its bad blocks: 1 read in place of 393. | `TestRemainsReadARottenBlockOnlyOnce` |
| A ledger kept grants of epochs that it never got. After a rebuild from it, they would hide the grants of later keys with the same numbers. | Grants are fetched first, as "true of the history". A rebuild can end that history. | A rebuild drops them. | `TestARenumberedLedgerHasNoGrantsOfEpochsThatItLacks` |
| Two nodes had neighbouring bad blocks among the hashes of expired epochs, and the third was emptied. No node could make a ledger, for good. | Each answer had to bring its own proof, which needs the next few hashes. Those were in the giver's bad block. | Hashes that nobody can prove are taken all the same, and proved with the next ones. | `TestTheHashesOfExpiredEpochsAreJoinedFromTwoDamagedLedgers` |
| A node took over a minute to stop. | A count had found 4,348 blocks lost, and kept those in its cache with one sync each, whether or not it had been told to end. | It ends between batches, and syncs once for each. | `TestARescueEndsWithItsCount` |
| `--own-share` forgot retired nodes at a second restore, and so left their blocks out. | The list had gone with the probing, but was no part of that. | It is back. | `TestARetirementIsKnownAtASecondRestore` |

The false loss, the slow mending and the neighbouring blocks came from `the-past-stays-right-while-nodes-fetch-it`, the slow stop from the recorder, and the others from reading.
The disks with the neighbouring blocks were not kept. The test stops at the same epoch with the same words, but those blocks may also have overlapped, which nothing can mend.
For that reason the scenario now damages only one of its nodes.

## Options that were not taken

- **Stop both of two rival clusters.** It is the only answer that is never wrong. But once each has removed the other's nodes, neither may believe the other,
  or a node that was thrown out could stop the cluster. And a forgotten node of an old mistake would stop a cluster months later.
- **Let the higher id win.** Half the time that is the mistake, and then it serves an old history with nobody left to say so.
- **Ask the other nodes before the damaged ledger.** That hides the slow reads only while they are up, and have no bad block of their own.

Leaving nodes behind without a leader has a price. One surviving node of a restore that was a mistake can now stop nodes that have their old data back. `node rebuild --from` ends that.

## Wrong guesses

- Three of five voters were expected to serve the old history after a crash. They do not, since each waits for the two that are silent. It takes four, or an orderly stop.
- Nearly every run of the recorder replays from the log, which holds 128 MiB, and so never reaches the new code. A build that keeps 32 KiB does, at every restart.

## What held

- The recorder, two minutes each: `wiped`, `voters`, `many` and `damage`, and with the short log `retention` and `five`.
- Old versions, snapshots, audits, logs and backups while nodes got empty, old or damaged disks and were killed as they fetched, also on data that ee36c88 had written and pruned.
- Two rebuilds at once, a rebuild on a full disk, and one from a backup that was killed at several moments.
- The same block damaged on all three nodes. They mended, or named the lost epochs and went on.

One run of `retention` broke `no-needless-void`: three small updates of a device that had been paused for 27 s were reported as not saved. No answer was wrong, and the cause was not found.
