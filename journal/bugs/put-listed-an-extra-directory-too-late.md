# `put --delete` removed a colleague's new file in a directory that the source lacked

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands.

**Cause.** Each removal had a condition, but on a listing that was fetched only when the deletions began.

**Fix.** A put that deletes takes all its listings from the state at its start, as `get` does.

**Test.** `TestAPutDeletesNothingThatIsSavedInAnExtraDirectoryMeanwhile`.
