# An empty ledger displaced the one that was set aside

**How it showed.** A node had set a damaged ledger aside, and begun an empty one. When that was damaged too, the node deleted the first to set the second aside. Nothing was left to salvage.
On the other hand, nothing deleted `ledger.damaged` once the node was well, and it could have been salvaged long after, even if the cluster had left its history.
A [reviewer of the reviewers' fixes](../reviews/reviewing-the-reviewers-fixes.md) found this bug.

**Cause.** There was one place for a damaged ledger, and the last to come took it.

**Fix** (`internal/server/node/salvage.go`). The ledger that reaches further keeps the place, and the other becomes `ledger.unused`, which is never salvaged.
Within a minute of being well again, a node renames `ledger.damaged` to that too. It deletes it only if its present ledger holds that one's head.

**Tests.** `TestALedgerThatWasSetAsideOutlastsAnEmptyOne` and `TestANodeThatIsWellAgainKeepsOnlyALedgerOfAnotherHistoryAndNeverSalvagesIt`.

**Cost.** A `ledger.unused` that cannot be read, or is of another history, stays until an operator deletes it. [At first the next one replaced it](a-kept-ledger-was-deleted-for-the-next.md).
