# A change of voters and one lost disk lost acknowledged saves

**How it showed.** A voter acknowledged a change of voters, and did not hear that it was committed. The new voters saved files, and the leader then lost its disk.
The [survey](../rejoining-with-an-old-disk.md) ended on the answers of the old voters, the stale node was elected, and the saves were gone. Seeds 428868 and 887553 of
[the simulation](../simulating-the-log.md) were of this kind.
The log's simulation found this bug, and a reviewer of the log showed that it loses saves.

**Cause.** The Raft library lets a change take effect when a node learns that it is committed, so two nodes can count by different sets. Their quorums share a node, but here that node may lose its disk.

**Fix.** Joint quorums (`internal/server/raftlog/joint.go`). A change takes effect when it enters a node's log. Until it is committed, elections and commits need a quorum of the old voters and one of the new.
A survey asks both sets if the furthest log ends with a pending change. This replaces the rule that ignored a leaving voter's answers. The simulation showed that these are needed too:

| rule | scenario |
| --- | --- |
| A process remembers the newest voters that any report has named, and a sole voter also a pending change. | `stale-answers`, `second-voter` |
| A survey leaves no room for an old disk among nodes that have passed a fence. | `joiner-restart` |
| A voter that hears that its pending change is settled asks for the committed entries. | `leaver-knows`, `leaver-tells` |
| A node surveys, and then votes, as long as any node that answers takes it for a voter. | `leaver-heard`, `leaver-needed`, `two-to-one` |
| A node talks to a removed node while any log that it has heard of gives that node a vote. | `removed-voter` |
| A learner's report reaches every feed to it, and not only the one opened last. | `overtaken-feed` |

**Tests.** The scenarios above, and `unaware-voter`, `unknown-voter`, `leaver-leads`, `fourth-voter` and `undone-change`. `TestSimulationFindsOldBugs` takes each rule out, and sees its scenario fail.
`at-changes` brings random faults just as the voters change. `unaware-voter` replaces a script that hit the same moment with real processes.

A seed means another schedule after any change to the log. So `TestSeedsThatShowedBugs` gave way to `TestScenarios`, which runs ten seeds of every scenario.

**Cost.** A change needs the new quorum in order to be committed, and not only afterwards. Reports have new fields, so the control service has version 5, and nodes of the two versions do not talk to each other.
