# `--save-again` took one change for another of the same time

Date: 2027-01-05. Status: fixed.

**How it showed.** Dave's saves were refused by a rule, and left. Once the rule was gone he ran `recover --save-again` again. It made the first of two saves of one file, skipped the second, and said that both were done.

**The cause.** Before each update it logs the path and the time by which a later run can tell whether that update has applied. A refusal left that line in the log.
The second run then found the first save at that path, and the two had one time, as all changes of one update or of one millisecond do.

**The fix** (`repeat` and `settle` in `client/repeat.go`). A refusal is logged too, and a version that an earlier change has written is never taken for a later one's.

**The tests.** `TestSavingAgainDoesNotTakeOneChangeForAnotherOfTheSameTime`. `TestSavingAgainLosesNothingInRandomHistories` found it.

**The cost.** One more record in the home for each change that is left.
