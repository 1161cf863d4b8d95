# `--save-again` dropped a removal whose directory had moved

Date: 2027-01-05. Status: fixed.

**How it showed.** Dave's `rm -r p/d` and `mv p q` were cut off. The first run left the removal and made the rename. A second run said that everything was saved again, though `q/d` was still there.
A [reviewer of the fixes for commands](../reviews/reviewing-commands.md) found this bug.

**The cause.** A removal counted as done if its path was vacant.

**The fix** (`checkNotMoved` in `client/repeat.go`). It follows the path through the later renames that have been made, and leaves the removal while anything is there.

**The tests.** `TestSavingAgainASecondTimeStillLeavesARemovalWhoseDirectoryHasMoved`. `TestSavingAgainLosesNothingInRandomHistories` no longer excuses a history with `rm -r`.

**The cost.** One more read for such a removal.
