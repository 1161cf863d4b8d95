# An edit failed for a stranger's unlock and a rename

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fix for late edits. A `close` failed with `EIO` after another machine had rewritten and renamed the file, under no lock.

**Cause.** A [late edit](unlock-does-not-save-a-childs-file.md) wins only if the history shows that no write since its base was under a lock. A path's history ends at a rename.

**Fix.** `Log.EachOfFile` goes on at the path that the signed rename names as its source, so it follows a file and its directories through up to 64 renames. Wherever that trail ends early, the edit still fails.

**Test.** `edit-fails-for-a-strangers-unlock-and-a-rename`, and `TestALateEditKnowsWhatWasSavedBeforeARename`, which was seen to fail at 939509c. It also checks that a locked rewrite stays.
