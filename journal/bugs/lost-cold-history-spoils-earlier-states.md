# Lost cold history spoils earlier states

Date: 2027-01-09. Status: fixed for `purge` and for snapshots, else open.

**Found by** the review of [cold history](../history-in-three-copies.md).

**How it showed.** If all three copies of one block of the undo log were lost, its directories could not be read in any earlier state, snapshots included. Every `purge` failed.
Collection stopped, and beside an earlier snapshot for good.

**Cause.** An old state is a later one with all changes since undone. Nothing else stored it, so a year-old snapshot rested on a year of blocks.

**Fix: snapshots** (`ledger/snapshotcopy.go`). Each ledger keeps a spare copy of each snapshot that it had while that was warm. That writes nothing: pruning spares the checkpoint before it and the epochs in between, as it did before there was cold history.
Reads and sweeps use the copy, so a lost block before the horizon stops neither. No format changes.

| other options, on paper | against |
| --- | --- |
| store each snapshot's tree in blocks | a new format, and one lost block still spoils a snapshot |
| make the undo log again from the epochs | needs an earlier state, and the epochs expire |
| count a missing copy as wanted | an upgrade would leave every node unready, and freeing nothing, until it had copied all |

**What it costs.** Every node holds the directories that differ between snapshots, where three did. A snapshot's first read replays up to one checkpoint's epochs.
None of this was timed. The chain still keeps its tables for snapshots too.

**Tried and undone: making missing copies.** A new or upgraded node has no copy, and nor has any node if the state was cold before it became a snapshot. Each node made one in the background, with the code that fetches a state for a new ledger.
That passed its tests. But an independent test interrupted it, and the node lost directories of the **present** tree, and then swept a present file's blocks. A failed fetch deletes every layer of its size. That size had once been a checkpoint, and later ones still rested on its layers.
Detaching those directories first should remove that cause, and was not tried. All nodes do this work at once, on the layers that sweeps trust without a hash, so another slip would cost more than the bug.
`Backfill` uses that code too, but only at sizes inside a span that it has leapt over, which never were checkpoints of that ledger.

**Fix: the other snapshots** (`ledger/spareblocks.go`). For a snapshot with no copy, each pruning begins by storing in the ledger the very blocks that it rests on, and deleting those that none needs. They are checked against their names, and touch no layer.
So every node then holds the chain's `Net` tables since that snapshot, which have one record for each changed entry in each link, and fetches each new one. That was not measured.
`TestASnapshotOfAStateThatWasColdAlreadyOutlastsAllColdBlocks` and `TestSnapshotsOfColdStatesOutlastAllOfColdHistory` fail without the spares.

**Fix: new blocks, before their spares.** A new run or merge was at risk until the next pruning, and the first of those tests met that gap in 4 runs of 30.
The log changes the chain, so only a link's maker could take spares before it joins. To take them in each checkpoint would make checkpoints, and so saves, wait for the block store. Neither was built.
Instead a ledger notes the last chain whose spares were complete, under a new key that older ledgers simply lack. It prunes only after it has the next chain's spares. A read that meets a lost block tries the noted chain, and the warm history after it.
`TestASnapshotOutlastsARunThatIsLostBeforeItHasSpares` and `TestPruningWaitsForTheSparesOfASnapshot` show it. The test that met the gap no longer waits for a pruning.

The cost: while such a block is lost, the node prunes and frees nothing, and its rounds fail and name the snapshots to copy out and remove. That ends when the block is back or they are removed.
It also ends when the disk is nearly full, since a full disk would stop saves. Such a snapshot is then spoilt. A snapshot of a cold state also has only the usual three copies until its first pruning.

**Fix: `purge`.** Its search goes on past lost history. It cannot then know that no other file had a version first, so it erases only with `--erase-shared`. It cannot know that it found all, so it exits with 1.

**What is left: other states, until they expire.** The lost block may hold the only record of entries whose own saves have expired. A directory's hash covers them, so without them no proof can be made for their neighbours either.
No code can make up for that. Only more copies could, and three are what a file has too.

**Open: no block is freed until the lost epochs have expired**, which takes one retention period (`TestLostHistoryDoesNotStopSweeps`). A lost epoch may name any block that was stored by then, and a pack or a backup may bring it back.
So to free what nothing names would destroy kept versions on a guess. That was tried in b7fc5c22, and undone: the marked test passed, and `TestASweepSparesTheFilesThatOnlyLostHistoryNames` lost a version.

No rule can do much better. Take any block that was stored by then, even one of a version that has expired. A history whose lost epochs restore that version and remove it again leaves the nodes with the same blocks and files as one whose lost epochs
do so with another. They differ in hashes, which cannot be read backwards. So no such block can be proved dead. Blocks that were first stored later could be, with a birth date that travels with each copy.
But their versions expire after the lost epochs do, when sweeps work again. Such a date would free only scratch files, abandoned uploads and merged tables sooner, and was not built.

**Tests.** `TestALostBlockOfColdHistoryLeavesSnapshotsReadable`, `TestSnapshotsAndSweepsOutlastAllOfColdHistory`, `TestAPurgeErasesWhatItFindsBesideLostHistory`.
