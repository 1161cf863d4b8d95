# A transfer deleted before it had copied

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. With `--delete`, a file that was to take a directory's place was copied after all deletions, and could then fail.

**Cause.** It needed the name.

**Fix.** `get` and `put` both copy it with the other files, under a temporary name, and rename it last. One update for the whole exchange would need no such name, but a directory can hold more than an update can name.

**Test.** `get-deletes-before-a-file-that-fails`, `TestAPutDeletesNothingIfADirectorysSuccessorIsRefused`.
