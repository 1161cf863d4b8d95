# `get --delete` removed a file that was saved during the transfer

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. An edited file and a new one were gone, and the exit code was 0.

**Cause.** `get` chose to delete by name, and at the end removed whatever was there. Only `put` had been given a condition.

**Fix.** It records each file's inode, size and time when it chooses, and removes only that version. That costs one more `lstat` for each entry that goes. A local disk has no conditional removal, so the moment between the check and the `unlink` stays open, as for any program.

**Test.** `TestAGetDeletesNoFileThatIsSavedMeanwhile`.
