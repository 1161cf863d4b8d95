# Survivors without a vote waited for ever

**How it showed.** One of five voters was down, so the leader took its vote, to give it to a learner. The other four were lost between those two steps.
The two nodes that were left were started with `--lost`. They held every save, and never served again. The same followed from losing all five voters beside a learner.
A developer found this in the simulation, while looking for other ways in which load can make `survivors-take-a-learners-ledger-only-of-their-history` fail.

**Cause.** Only a voter could take the vote from lost nodes.

**Fix** (`internal/server/raftlog/lost.go`). If all voters are lost, the survivor with the lowest number gives itself a vote as it takes theirs. It first hears every other node, and gets the entries or the state that they have and it lacks.

**Tests.** `TestSurvivorsGoOnThoughOneWasBeingReplacedByTheOther` and `TestLearnersGoOnThoughAllVotersAreLost`.

**Cost.** None in format or protocol. That survivor needs `--lost` too, and [in most cases `--trust-disk`](a-learner-that-was-away-took-the-vote.md).
