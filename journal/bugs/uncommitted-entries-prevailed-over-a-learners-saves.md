# A survivor's uncommitted entries prevailed over a learner's saves

**How it showed.** A leader was cut off, and made entries that nobody else got. The others elected a new leader, saved, and were lost. A learner had those saves, and had restarted.
Started with `--lost`, the old leader counted its own entries as committed in their place. The learner then stopped, with the only copy of the saves.
A [reviewer of the log's fixes](../reviews/reviewing-the-log.md) found this bug.

**Cause.** A learner wrote no entries to disk, so after a restart nothing showed that its ledger was from a later term. The survivor's log reached as far, and seemed to hold it all.

**Fix.** When a term begins, a learner writes the entries that it has skipped, up to the first of that term, and syncs them (`saveTermStart`).
After a restart its log outranks any of an earlier term. The survivor takes those entries, which replace its own, and then the ledger.

**Tests.** `TestASurvivorsUncommittedEntriesYieldToARestartedLearner`, and `TestSurvivorsLoseNothingThatARestartedLearnerHolds`, which also crashes the survivors while they take over.

**Cost.** At each election a learner writes what it holds in memory, which is about 16 MiB at most unless its ledger lags.

## If the learner's log missed the term

**How it showed.** The ledger does not wait for that write, and a snapshot comes before it. A learner that crashed in between had a checkpoint of the new term and a log that showed nothing of it, and the outcome was the same.

**Fix.** Each checkpoint of the ledger records the term of its last entry, and so does each snapshot. A node reports that term beside the index that it has applied.
If the survivor has an uncommitted entry of another term at that index, none of its entries from there on was ever committed. It then takes the furthest state, and starts a new log from that (`contradicted`).

**Tests.** `TestUncommittedEntriesYieldToALearnerThatCrashedAsATermBegan`, `TestSurvivorsLoseNothingThatOnlyALearnersStateShows`,
`TestASnapshotHasTheTermOfItsLastEntryUntilItIsRenumbered` and `TestANodesLedgerRecordsTheTermOfItsLastEntry`.

**Cost.** The ledger has one more record, which earlier programs ignore. A ledger that they wrote last, or that comes from a backup, shows no term until its next checkpoint.
The log's control service is at version 7, so all nodes must be upgraded together.
