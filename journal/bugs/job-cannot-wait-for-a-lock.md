# A job could not wait for a lock

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. Its `flock` failed with "Permission denied" while a colleague held the lock.

**Cause.** `Lock.Test` asked with no path, which is the root's, and no narrower token covers that.

**Fix.** A job's query has the lock's path.

**Test.** `job-cannot-wait-for-a-lock`.
