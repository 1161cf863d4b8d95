# A full quota gave `mkdir` two winners

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. From 60 ms away, 40 refused files took 23 s. The lease lapsed meanwhile, and another machine made a directory that was queued here.

**Cause.** Each refusal was found by halving the whole queue again.

**Fix.** One read of the quotas tells what else has no room, and the queue is bounded by time: see [the rule for a lost lease](../a-queue-that-has-lost-its-lease.md).

**Test.** `TestAFullQuotaTakesFewUpdatesToRefuseMuch`, `TestTheQueueHoldsOnlyWhatItCanSaveInHalfATerm` and `TestNothingIsDeferredBehindAnUpdateOfAProtectedDirectory`.

**Cost.** Nothing is deferred while updates take over half a second.
