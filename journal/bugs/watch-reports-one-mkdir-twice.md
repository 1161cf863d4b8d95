# A watch reported one mkdir twice

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the commands. One epoch had two `EnsureDir`s of a new directory.

**Cause.** It asked only whether the directory was absent before the epoch.

**Fix.** `madeDir` follows the path back through the epoch's earlier changes, renames included.

**Test.** `watch-reports-one-mkdir-twice`, `TestAWatcherReportsOnceWhatNoComparisonShows`.
