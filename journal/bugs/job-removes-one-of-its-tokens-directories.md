# A job removed one of its token's directories

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. It could if another of them contained it.

**Cause.** Apply asked only whether the token covers the parent.

**Fix.** Version 7 also denies a job any removal or rename whose path leads to one of those directories.

**Test.** `job-removes-one-of-its-tokens-directories`, `TestAJobMovesNoDirectoryOfItsTokenThatAnotherContains`.
