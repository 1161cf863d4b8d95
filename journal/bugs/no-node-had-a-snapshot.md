# The log stalled because no node had a snapshot

**How it showed.** Seeds 465769 and 467650 of [the simulation](../simulating-the-log.md) made no progress. In both, a leader had compacted its log and then lost its Machine's state.
The log's simulation found this bug.

**Cause and fix.** In 465769 another node held the entries, but not the fact that they were committed, and waited for a snapshot that nobody had. An offer of a base
that a node already holds now only commits it (`offerBase`). The node applies the entries, and then has the snapshot that the others need.

In 467650 the only other copy was on a node that was down. No rule could make progress, so the check was wrong. A quorum now counts as working only if some node that is up has,
or can rebuild, the state that each log starts from. Once all nodes are up, progress is demanded as before.
The other excuse for a stall became narrower: the dead node must have been heard by the leader in the 350 ms before it proposed the change.

**Test.** The scenarios `lost-state` and `dead-follower` of `TestScenarios`. **Cost.** None.
