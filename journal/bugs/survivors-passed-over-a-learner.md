# The survivors of a lost majority passed over a learner

**How it showed.** Three of five voters were lost, and a learner held saves that the other two lacked. If the learner answered, the voters that were started with `--lost` waited for good.
If it did not, they went on without those saves, though it had not been named as lost.
A [reviewer of the log's fixes](../reviews/reviewing-the-log.md) found this bug.

**Cause.** They waited only for voters, and asked for missing entries only after a survey, which cannot end without a quorum.

**Fix.** They ask every node for committed entries, and go on only once every node answers or is named as lost (`internal/server/raftlog/lost.go`).

**Tests.** `TestSurvivorsTakeWhatOnlyALearnerStillHolds` and `TestNoVoterIsWrittenOffWhileALearnerMayReturn`.

**Cost.** The operator must also name the lost nodes that had no vote. The survivor with the furthest log says which it waits for.

**A learner that has restarted.** A learner does not write its log to disk, so after a restart only its ledger has those saves, and the voters waited for good.
Now the survivor with the furthest log fetches that ledger, and starts a new log from it. `TestSurvivorsTakeWhatOnlyARestartedLearnerStillHolds` shows it.

That fix could [take a ledger from another history](a-survivor-took-a-ledger-from-another-history.md), and did not help [a survivor with uncommitted entries](uncommitted-entries-prevailed-over-a-learners-saves.md). Both are fixed.
