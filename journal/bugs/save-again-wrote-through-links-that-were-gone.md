# `--save-again` wrote through links that should have been gone

Date: 2027-01-05. Status: current.

**How it showed.** In the `recovery` profile of the [cluster's recorder](../../internal/lab/promises/README.md), a device saved a file that has two names, and then took one
name from it. Its text lived on under the other. After `recover --save-again` that text was nowhere in the tree, but only in the log. There are two ways.

1. The name was replaced by a rename, and a colleague has since saved the rename's source. The command exits with 0.
2. The name was removed and then saved anew, and the removal is left, as it is after a gap or after another change that was left. The command exits with 1, for what it left.

The cluster's recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**The cause,** from the record and the code. In the first, `copyInstead` in `client/repeat.go` repeats the rename as a write. In the second, the write meets the old
file where the device had a new one. A write goes to all of a file's names.

**The fix.** Both now unlink the name first, in the same update, so the file's other names keep what they have. That also goes for a write to either name of a rename that was left.

**The tests.** `save-again-copies-through-a-link`, `save-again-writes-through-a-link-that-it-left`, and three cases of `TestSavingAgainLosesNobodysWork`.

**The cost.** One more change in such an update.
