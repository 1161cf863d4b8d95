# A mount noted every read of a file with stale pages

**How it showed.** While the kernel may hold pages of an older version of a file, the mount lists the pages that have been read since. A thousand reads of 64 pages left a thousand entries.
The list had no bound, and was searched from its start for each byte that a mapping wrote. No answer was wrong.
A [reviewer of the reviewers' fixes](../reviews/reviewing-the-reviewers-fixes.md) found this bug by reading.

**The cause.** Each read was appended to the list.

**The fix.** The list is kept in order, extents that touch are joined, and it is searched by halves.

**The test.** `TestPagesThatAreReadAgainAndAgainAreNotedOnce`.

**The cost.** None.
