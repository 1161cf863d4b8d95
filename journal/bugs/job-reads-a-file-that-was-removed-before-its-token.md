# A job read files that were removed before its token was made

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. `get -r --at EPOCH` fetched them from honest nodes.

**Cause.** Nodes held only calls for records against the token's first epoch.

**Fix.** They hold old states, comparisons, traces and searches against it too. So a job can use only snapshots that are newer than its token.

**Test.** `job-reads-a-file-that-was-removed-before-its-token`.
