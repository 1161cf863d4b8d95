# A watch missed a write through a link into a new directory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the commands. The same held for a link that was removed before the next read.

**Cause.** Such writes were found by comparing two states, where a new directory stands for all in it, and a name that has gone shows no version.

**Fix.** It looks into new directories, at each new link, and at the state just before each epoch that takes a name away. That costs a read for each such change, but only while links are about. A write in the very epoch that removes the inner name is in no state, so it is found by its file's ID.

**Test.** `watch-misses-a-linked-write-in-a-new-directory`, `TestAWatcherReportsOnceWhatNoComparisonShows`.
