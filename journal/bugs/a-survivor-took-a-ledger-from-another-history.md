# A survivor took a ledger from another history

**How it showed.** The voters went back to old disks while a learner was away, and went on. Later most of them were lost. Started with `--lost`, the survivor
replaced its ledger with the learner's, which was longer. Every save since the old disks was gone, and its only copy with it.
A [reviewer of the log's fixes](../reviews/reviewing-the-log.md) found this bug.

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

If its ledger was gone or its hashes could not be read, and its log had lost its start, it had no head to compare, and still took any ledger. The log's entries name no head, and both histories use the same indexes and terms.
A ledger from before the start of its log is no better, as the histories may have parted since.

**Fix.** Such a node now takes no ledger, and does not take the vote from the lost nodes, since as a leader it would take any. It changes nothing, and says what to do.
The operator names as lost the nodes that may have another history, and adds `--trust-disk`.

**Tests.** `TestASurvivorWithNoStateTakesNoneFromAnotherHistory` was marked as open. It now also tries a history that ends within the survivor's log, and checks the message.
`TestASurvivorWithNoStateGoesOnFromALearnersOnTheOperatorsWord` shows the way on.

**Cost.** In the usual case, where there is only one history, that survivor needs one more flag. With the flag it takes any ledger, as before.

A node that had a vote in the other history was [followed before any ledger was fetched](a-survivor-followed-a-voter-of-another-history.md).
