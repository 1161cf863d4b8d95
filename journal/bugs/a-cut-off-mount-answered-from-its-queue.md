# A mount that was cut off answered from its queue

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. A `stat` and a listing missed what another machine had saved seconds before.

**Cause.** The overlay of deferred changes answered with no lease.

**Fix.** Such calls wait: see [the rule for a lost lease](../a-queue-that-has-lost-its-lease.md).

**Test.** `TestAQueueThatHasLostItsLeaseTakesAndAnswersNothing`.

**Cost.** Calls on queued paths wait for the servers, as all others do.
