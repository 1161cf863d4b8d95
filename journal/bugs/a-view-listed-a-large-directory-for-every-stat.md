# A view listed a large directory for every `stat`

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the limits found it. With `--stale` or `--at`, each lookup among 155,000 files fetched them all.

**Cause.** All listings were dropped whenever they were over the bound, which that one always was.

**Fix.** A large directory that has had to make room is not listed again, and each of its names is read alone.

**Test.** `TestDirectoriesThatDoNotFitAreListedOnlyOnce`.

**Cost.** A round trip for each name in such a directory.
