# Two of three nodes served nobody after an orderly stop

**How it showed.** One of three nodes was stopped in good order. The others saved, and then the follower died. The first came back beside the old leader, and both waited for the third.
A reviewer of the log found this bug at commit 17496af.

**Cause.** A [farewell](../rejoining-with-an-old-disk.md) lapsed with the next commit, because that commit might have been a fence for a later process of the same node.

**Fix.** The leader knows which fences it has given. A farewell now lapses only if the node has been given a later one, or the voters or the term have changed. Until then the node has taken part in nothing, so the leader holds all that is committed.

**Tests.** The scenario `late-return` of the simulation (`TestScenarios`), and `orderly-stop-then-other-crash-stops-cluster.sh`. In `TestEachThingThatEndsAFarewell`, the case of a commit gave way to those of a later fence and of other voters.

**Cost.** None.

**What is left.** If one of three nodes is down and another crashes, the two wait for the third. They cannot tell the crash from a return with an old disk, so no fix is possible while the log survives those.
`three-nodes-stop-with-a-majority-up.sh` shows it.
