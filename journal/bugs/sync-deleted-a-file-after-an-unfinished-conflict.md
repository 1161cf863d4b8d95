# A sync deleted a file after an unfinished conflict

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of synced folders. A local version was moved aside, the saved one could not be fetched, and a colleague restored the earlier one. The next sync deleted that for everybody.

**Cause.** The freed name kept its old agreement, so it looked like the user's deletion of that version.

**Fix.** The agreement is forgotten, durably, before a version is moved aside.

**Test.** `TestAnUnfinishedConflictDeletesNothing`.

**Cost.** One more write of the record in a round that has conflicts.
