# `--lost` did nothing while the lost voter was being removed

**How it showed.** One of two voters was lost while its removal was in the other's log, but not committed. Started with `--lost`, the survivor waited for good.
A [reviewer of the log's fixes](../reviews/reviewing-the-log.md) found this bug by reading.

**Cause.** It looked for lost nodes among the voters at the end of its log, and found none. But a pending change also needs a quorum of the old voters.

**Fix.** It looks at both sets, and counts its log as committed (`internal/server/raftlog/lost.go`).

**Test.** `TestASurvivorGoesOnThoughTheLostVotersRemovalIsPending`.

**Cost.** None.
