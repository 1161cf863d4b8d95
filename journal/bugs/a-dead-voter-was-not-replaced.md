# Two runbooks did not do what they said

**A dead voter.** The runbook says to add a node, which takes the dead one's place. It became a fourth voter instead, so the next loss stopped the cluster. The leader removed a dead voter only while a learner was left over.
It now also does so if there are four voters, since three survive as many losses. A first version did the same with two, and the scenario `at-changes` showed that this left the log on one disk. The node gets its vote back when it returns.
The test is the scenario `dead-voter` of the simulation (`TestScenarios`), which replaces a slow script. The fix costs nothing.
A reviewer of the log found these bugs at commit 17496af.

**A lost majority.** `--trust-disk` did nothing if most voters were lost with their keys: the survivor could vote, but was no quorum.
That flag must not do more. Of two voters that are started with it a minute apart, the first would go on alone, without what only the second holds.

So the operator names the lost nodes, with `node run --lost 1,2` (`internal/server/raftlog/lost.go`). If just those nodes are silent, and they leave no quorum, the survivor with the furthest log
counts that log as committed and adds entries that take their votes. If the named nodes do run somewhere, there are two histories, and the devices raise the alarm.
The tests are `TestSurvivorsGoOnWithoutALostMajority` and the others in `lost_test.go`. `a-survivor-outlives-a-lost-majority.sh` follows the runbook, and replaces a script that expected the same of `--trust-disk`.

**Cost.** `--lost` is a new flag. Saves that only the lost nodes held are gone, and an operator who names a running node splits the history.
