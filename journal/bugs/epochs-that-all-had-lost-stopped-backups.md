# Epochs that every node has lost stop backups and new nodes

A fix was made, and undone because it lost history for good. [A later design](../fetching-states-and-runs.md) has ended the bug.

**How it shows.** Every ledger has a bad bit in the same old epochs, as after copying one disk. The present state is whole, but a new node gets no ledger, every backup fails, and an audit gets no answer.
This was left open when [reviewers found that damaged ledgers were given up](every-node-gave-up-its-ledger.md).

**Cause.** A snapshot must have every epoch. Without some, a ledger could not tell them from empty ones, and would free the blocks that they keep alive.

## What was tried

If no node gave a whole patch, the sender asked every other node for whatever it could read of those epochs. For each record that nobody gave, the snapshot got a tombstone: an empty record in its place.
Answers that needed such an epoch failed, no block was freed until it had expired, and a backup kept the epochs that it already had and warned of the rest.

## Why it was undone

The damaged nodes replace their own ledgers with such a snapshot, so a tombstone destroys the last copies of its epoch. A tester of the ledger found that tombstones were made for epochs that were not lost:

- Two nodes had one bad bit each, in neighbouring blocks, so each epoch was whole on one of them. Some were still given up, in 4 runs of 4.
  A backward scan misses the first record after the damage, and the scan that made up for that did not allow for empty epochs, which have no record.
- Good blocks between bad ones were sought only at the middle of a gap. With 217 epochs in bad blocks, three runs gave up 577, 362 and 577.
- Epochs were given up though a node still had its whole Raft log, and could have replayed them.
- A backup that had every epoch got tombstones for the empty ones when it was brought up to date, and warned of a loss.

The tester also saw that with one active user, new and idle devices could do nothing until the hole had expired, and that the backup's warning did not mention snapshots.
No test failed if the sender ignored a node that did not answer.

The scans could have been mended, but that would not have shown that no node can read or replay an epoch, and no such mending was tried. The old bug is the lesser one:
it stops with an error, and leaves the damaged ledgers and the last backup as they are. No release has written tombstones.

Another attempt must read every good block of every ledger, those set aside too, and replay every log that reaches back far enough. It should then give up epochs only when an operator says so, who may have a backup.

## What is left

Empty no node's data while every ledger is damaged, and keep the last backup. These tests are expected to fail:

- `TestALedgerIsMadeThoughAllHaveLostTheSameEpochs` shows the bug, and `TestAnAuditGetsPastEpochsThatAllHaveLost` shows the audit.

Bad blocks that alternate or are neighbours [no longer stop a snapshot](ledgers-with-different-bad-blocks-gave-no-snapshot.md).

`TestNoPatchComesFromALedgerThatLacksTheRecords` demands again that two equally damaged ledgers give no snapshot. It fails with the undone change.
