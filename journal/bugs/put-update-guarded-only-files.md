# `put --update` put a symlink or a directory over a file that was saved meanwhile

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands.

**Cause.** Only the writes of files had a condition.

**Fix.** All three kinds have one. Times are compared only between files, so the other kinds leave such a file, and name it.

**Test.** `TestAnUpdateGivesNoOtherKindOfEntryTheNameOfAFileSavedMeanwhile`.
