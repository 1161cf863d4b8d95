# A learner that was away took the vote

**How it showed.** A learner was down while another node was added and got a vote. Then the first five voters were lost. The learner was started first, with `--lost`.
After three seconds it gave itself a vote, and confirmed a save on its old history. A device raised the alarm, and the remaining voter found that the histories differed. A tester of the log found it.

**Cause.** The fix for [survivors without a vote](survivors-without-a-vote-waited-for-ever.md) caused it. The learner judged by its own lists that all voters were lost and that all other nodes had answered. Nothing can show it that those lists are old.

**Fix** (`internal/server/raftlog/lost.go`). Such a node waits, and says what to do: start every node that is left, and then give it `--trust-disk`.
Only a node that had a vote when it last ran, and knows of no change but its own removal, still goes on by itself. It would have done so anyway, had it not learnt of that removal.

**Tests.** `TestALearnerThatWasAwayTakesNoVoteUnasked`. `TestLearnersGoOnThoughAllVotersAreLost` now gives the flag, once from the start and once after the wait.

**Cost.** If all voters are lost, the operator has one more flag to give.

## A learner that waited could not follow

A tester of this fix found two bugs with one cause. A learner that waited for the operator never caught up with a voter that started later. And it could call that voter's history a different one.
Before it waited, it had already replaced its log with one of a term that no node had used. It now fetches the furthest state, but keeps its log until the operator has given the word.
The scenarios `learner-that-waited-never-catches-up` and `survivor-blames-a-node-of-its-own-history` show them. This costs nothing.

## What is left

A voter's lists can be as old. If it was down while a node was added and took its place, and `--lost` names all the other nodes that it knows, it goes on alone.
It [waits for the added node](a-survivor-turned-away-a-later-node.md) only if that calls within its first three seconds, and no other voter that it knows is left.
Its disk is the same as that of a true last survivor, so only the operator could tell it, by naming the nodes that are left. The runbook now says which node to start first.
Having every lone survivor wait for `--trust-disk` was tried. The marked test then passed, but true last survivors waited too, which failed three other tests.
The operator would have given that flag in both cases, so it was not kept.
`TestAVoterThatWasAwayDoesNotGoOnWithoutItsSuccessor` is marked as expected to fail.
