# A folder that was backed up during a sync undid saved work

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of synced folders. The backup had the files from before an update, and the record from during it. After the restore the old bytes were sent as an edit. The modes that `cp -r` gives were sent too.

**Cause.** A copy's files were held against what was agreed, but not against what had been sent.

**Fix.** An update in doubt is forgotten unless the copy has its file. A copy's modes are taken as they are.

**Test.** `TestWholeRunsLoseNothingAndPublishNothing`, `TestAModeIsNotContents`, and `a-folder-backed-up-during-a-sync-undoes-saved-work`.

**Cost.** None in an ordinary run.
