# Saving again emptied a file

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. `command >file` is two saves. After a restore, `--save-again` repeated the truncation, and could not repeat the contents.

**Cause.** Each change was judged only by those before it. `rm f; cp new f`, and a removal before a rename into place, had the same flaw.

**Fix.** `SaveAgain` first finds the writes whose contents are gone, follows them through later renames, and follows their paths back through earlier ones.
A removal, truncation or (as a test of the fix found necessary) rename that made way for one is left, and a whole earlier version goes beside the name. A truncation that its next change fills is not made at all,
so a quota or an interruption cannot leave the file empty either. The cost is that contents which only the servers have are fetched twice.

**Test.** `save-again-empties-a-file-that-the-backup-had`, `save-again-removes-a-file-that-was-moved-aside-for-lost-contents`, and six cases of `TestSavingAgainLosesNobodysWork`.
