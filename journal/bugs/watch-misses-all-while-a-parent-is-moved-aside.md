# A watch missed all that happened while a parent was moved aside

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the commands. A release and its rollback between two reads were never reported.

**Cause.** The history was skipped if the path's own entry and tree were the same.

**Fix.** Each read also has the entries of the directories above, whose change times show a move. So a watch now also fetches the history when a name beside its way has changed.

**Test.** `watch-misses-all-while-a-parent-is-moved-aside`, `TestAWatcherReportsOnceWhatNoComparisonShows`.
