# A crash between two renames left no ledger

**How it showed.** A node that crashed just as it replaced its ledger started again with an empty one, though both the old and the new were whole on its disk.
It then depended on the others for a snapshot, and as a survivor it had no head to compare that with.
A [reviewer of the reviewers' fixes](../reviews/reviewing-the-reviewers-fixes.md) found this bug.

**Cause.** `installLedger` renames the ledger to `ledger.old`, and then its successor to `ledger`. Nothing looked at `ledger.old` after a crash.

**Fix** (`recoverLedger` in `internal/server/node/damage.go`). A node that has only `ledger.old` puts it back.

**Test.** `TestALedgerIsPutBackIfACrashCameBeforeItsSuccessor`.

**Cost.** None.
