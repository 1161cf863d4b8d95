# A look at a job's folder without its token lost its deferred files

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [the fix that keeps the token out of the folder](a-jobs-folder-keeps-its-token.md). A refused `ls` emptied the log of a killed `--writeback` mount. `status` there showed no head, and `compare` could fail with no verdict.

**Cause.** Such a client has another key, so it took the log's frames for damage. It also counts as not enrolled, which elsewhere meant that it has no history yet.

**Fix.** It gives out no cipher for the home, so nothing opens the log. It shows its head, and says "unproven" where only a server could tell more. `ConfirmHome` had the same mistake, and now fails.

**Test.** `a-jobs-folder-gives-only-its-note`.
