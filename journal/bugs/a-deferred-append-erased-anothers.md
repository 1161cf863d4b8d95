# A deferred append erased another machine's

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. After a pause of a few seconds, a synced line was gone and no call had failed.

**Cause.** The mount got a new lease while changes of the lost one were queued. It checked a new append against those, and saved the whole file with no condition.

**Fix.** Nothing is deferred until they have left: see [the rule for a lost lease](../a-queue-that-has-lost-its-lease.md).

**Test.** `TestAQueueThatHasLostItsLeaseTakesAndAnswersNothing`, and the recorder's workload `lapses`.

**Cost.** Changes wait while a recalled or lost lease drains.
