# A survivor followed a voter of another history

**How it showed.** A node got a vote, and was away when the other voters went back to old disks. Later most of them were lost. In two trials the survivor, started with `--lost`, waited for ever and blamed the lost nodes.
In a third the other node led, and the survivor applied its entries before it found the histories different and stopped. It then told the operator to move its own data aside, which is the wrong side.
A developer found this when `survivors-take-a-learners-ledger-only-of-their-history` failed on an overloaded machine, where a slow voter can lose its vote to the learner.

**Cause.** Histories were [compared only when a ledger was fetched](a-survivor-took-a-ledger-from-another-history.md). But that node's list of voters, or its log, looked newer, and the survivor deferred to it before that.

**Fix** (`internal/server/raftlog/compare.go`). A node that is run with `--lost` sends its index and its head with each question, until it knows a leader. Of the two nodes, the one that has applied more checks that its history holds the other's head.
The shorter side must first have applied all that it knows to be committed. The survivor uses no answer before that check, and makes the check again whenever its own state changes.
While a node that answers has not passed it, the survivor ends no survey and takes no vote away. If the histories differ, it names that node, and changes nothing.

**Tests.** `TestASurvivorFollowsNoVoterOfAnAbandonedHistory` simulates both histories, with either as the longer. The scenario `survivors-do-not-refuse-a-voter-of-an-abandoned-history` was marked as open.
Both scenarios also stopped the nodes without waiting for the survivors to have the last saves, which need only most of the voters. They now wait for that.

**Cost.** Each node works out its head after every entry, which takes a few dozen hashes. A survivor waits for every node that answers to replay its log.
Questions and reports have a new part, which is sent only under `--lost`. So nodes can still be upgraded one at a time, but a node with `--lost` gets no answer from an earlier program.

**Limit.** If one ledger merely continues the other, nothing tells them from one history, and they are taken for one.

**Seen on the way.** `TestSurvivorsLoseNothingThatARestartedLearnerHolds` fails in about one of some thousand seeds, with and without this fix (seeds 57 and 7334), and in none that `go test` runs.
In seed 57 a survivor loses power before it has written down the removals of the lost voters, and makes them again in another term. No item is lost.
`TestASurvivorThatForgetsItsWriteOffLosesNothing` allows for that, and this test did not. Now it does, and also runs seed 2760, which had come to show the same.
The fault was the test's: the checks forget those removals only if they are the last entries, and no process and no disk has them.
