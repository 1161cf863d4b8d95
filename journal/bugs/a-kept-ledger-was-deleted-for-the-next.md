# A ledger that a node had kept was deleted for the next

**How it showed.** A node keeps a damaged ledger as `ledger.unused` if that may hold saves that its present one lacks. At the next damage it deleted that ledger unread, even for one that it then deleted as superseded.
It also deleted a `ledger.damaged` whose index it could not read, or that a later ledger had passed, whatever history that was of.
A [reviewer of the reviewers' fixes](../reviews/reviewing-the-reviewers-fixes.md) found this bug.

**Cause.** Each of the two names had room for one ledger, and a move cleared its target first.

**Fix** (`markUnused` in `internal/server/node/damage.go`). A move replaces nothing. Further ledgers become `ledger.unused.2` and so on.
A ledger that was set aside is now deleted only if the present one holds its head.

**Test.** `TestNoLedgerThatWasKeptIsDeletedToMakeRoomForAnother`.

**Cost.** Such ledgers take room until an operator deletes them, and nothing limits their number. One is left whenever a ledger cannot be compared, is of another history, or is followed by more damage before the node has retired it.
