# A lagging survivor did not wait for the node with the true history

**How it showed.** The last voter had gone down before two histories parted. It was started with `--lost` while the learner with the true history was down, and took entries from one with the history that was given up.
The developer of [the fix that compares such learners](a-lagging-survivor-took-the-abandoned-history.md) had left this case open.

**Cause.** A survivor waited for silent nodes before it took the vote from the lost ones, but not before it took entries.

**Fix** (`mayTakeLacking` in `internal/server/raftlog/compare.go`). Under `--lost`, a node takes no entries from a learner until every node that is not named has answered. Its status names those that it waits for.

**Test.** `TestALaggingSurvivorTakesNoAbandonedEntriesWhileTheTrueHistoryIsAway`.

**Cost.** A survivor that had to write off the lost voters waited for those nodes anyway. One that only needs a learner's entries now waits too, until they are started or named. Formats and the protocol are the same.
