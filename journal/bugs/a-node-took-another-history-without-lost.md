# A node that was not told of lost voters took a ledger from another history

**How it showed.** A node was away while the others were restored from a backup. Later four voters were lost, and the fifth lost its ledger. It was started as always, and at once took the ledger of the node that had been away.
The operator then followed the runbook. The voter led with the history that had been given up, and sent it to the only node that had the right one. Confirmed saves were lost.
A tester of the operator's tools found this bug, and the developer who fixed it found the other three in the table.

**Cause.** [The earlier fix](a-survivor-took-a-ledger-from-another-history.md) compared histories only under `--lost`. Otherwise any member's snapshot would do.

**Fix.** Only the leader's snapshot is now taken as it is (`takesForLeader` in `internal/server/raftlog/snapshot.go`). Any other must continue the node's own history.
So that a lost ledger leaves something to compare, each checkpoint also writes the head to `data/head` (`internal/server/node/lasthead.go`).

| who took another history | what it does now | test |
| --- | --- | --- |
| A node with no ledger, while nobody led. | It waits for a leader, which needs no ledger to be elected. | `TestAVoterWithNoStateTakesNoneFromAnotherHistoryWhileNobodyLeads` |
| A node with no ledger that led, or whose leader had none to give. | It compares with `data/head`. | `TestANodeThatHasLostItsLedgerJudgesAnotherByItsLastHead`, `TestALedgerThatEndsBeforeTheLostOneIsTakenOnlyOnTheOperatorsWord`, `TestADamagedLastHeadCountsAsUnknown` |
| A voter that was far behind, when the leader's snapshot failed. | It compares with its own ledger. | `TestAVoterTakesAnotherHistoryFromNobodyButTheLeader` |
| Voters that had all restarted, from a learner whose log looked newer. | They compare too, name that node, and go on once it is stopped. | `TestRestartedVotersTakeNoOtherHistoryThatALearnerOffers` |

`TestVotersThatHaveAllLostTheirStatesGoOnFromALearners` shows that voters with no ledgers still recover by themselves.
`TestASurvivorJudgesALedgerByTheOneThatItHasSetAside` now removes `data/head` first, so that it still tests what it is named for.

**Cost.** Each checkpoint replaces one small file, with two more syncs; that was not timed. A snapshot from any node but the leader is opened beside the node's own ledger for a moment.
A node with no ledger gets none while nobody leads, and takes none that ends before its last head until that has caught up. The protocol does not change.

## What is left

A node that has lost `data/head` too, as on an empty disk, has nothing to compare. It still took any node's ledger if it leads, if the leader's snapshot fails, or if only a node without a vote has the entries that it lacks.
Refusing would stop clusters that recover by themselves today, whose leader has a damaged ledger or none. [A later fix](a-node-gave-a-ledger-before-it-followed-the-leader.md) has narrowed this.
