# A survivor took a ledger from another history

**How it showed.** The voters went back to old disks while a learner was away, and went on. Later most of them were lost. Started with `--lost`, the survivor
replaced its ledger with the learner's, which was longer. Every save since the old disks was gone, and its only copy with it.
A [reviewer of the log's fixes](reviewing-the-log.md) found this bug.

**Cause.** [Taking a restarted learner's state](survivors-passed-over-a-learner.md) compared only indexes, which both histories use. So did taking a snapshot from a learner whose log is compacted.

**Fix.** While a node outlives lost ones and knows no leader, it installs a ledger only if that holds the head of its own (`Config.Extend`).
Otherwise it keeps its data, names the other node, and waits for the operator to name one of the two as lost.

**Tests.** `TestASurvivorTakesNoStateFromAnotherHistory`, and the scenario `survivors-take-a-learners-ledger-only-of-their-history`.

**Cost.** Such a node opens the received ledger beside its own for a moment, and needs the memory for both. No format or protocol changes.

## Two holes in that fix

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A survivor still took the other history, and lost its saves. | Its ledger was from before the histories parted, and it fetched the snapshot while it was still replaying its own log. | It first applies all that it knows to be committed. | `TestASurvivorAppliesItsLogBeforeItJudgesALearnersState` |
| A survivor told the operator to give up a second survivor of its own history. | After a failed restore it asked any node for any state. An older one does not hold its head, and so looked foreign. | It asks only for states that are at least as new as its own. | `TestASurvivorWhoseRestoreHasFailedTriesAgainAndBlamesNobody` |

## A survivor without a ledger

A survivor whose ledger had been set aside as damaged took one of another history, in place of salvaging its own. It now compares heads with the one that it has set aside (`setAsideContradicts`).
`TestASurvivorJudgesALedgerByTheOneThatItHasSetAside` shows it.

**Still open.** If its ledger is gone or its hashes cannot be read, and its log has lost its start, it has no head to compare, and takes any ledger. The log's entries name no head, and both histories use the same indexes and terms.
Refusing all ledgers would leave it unable to go on from the right one, which is the usual case. `TestASurvivorWithNoStateTakesNoneFromAnotherHistory` is marked as expected to fail.
