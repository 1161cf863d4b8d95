# A lagging survivor took the history that was given up

**How it showed.** The last voter had gone down before two histories parted. One learner had the history that was given up, and another the true one, which was shorter.
All three were started with `--lost`. The learners said that they differed, but the voter took the longer ledger. After that it would no longer go on with the true one. A tester of the log found it.

**Cause.** A survivor [compared each node with itself](a-survivor-followed-a-voter-of-another-history.md), and its own history was the start of both.

**Fix** (`internal/server/raftlog/compare.go`). It also asks the node that has applied most whether it holds the head of each other node that is ahead. Until all match, it takes no entries and no ledger, and if two differ, its status names them.

**Test.** `TestALaggingSurvivorTakesNeitherOfTwoHistories`.

**Cost.** None in format or protocol. In its first second and a half a node with `--lost` takes no entries from learners, so that all which run can answer first.

**Limit.** Only nodes that answer are compared, so a survivor [now waits for all](a-survivor-did-not-wait-for-the-true-history.md).
