# A twin voided a save in the queue

2027-01-05

**How it showed.** A copied home's save in a protected directory failed as "the servers ordered it as void", and took the saves behind it along. The servers had done no such thing.
The cluster's recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**The cause.** The other copy had used the counter of its request to join the queue for the turn. A structure that has lost its counter is marked as void, and the queue took that for the servers' word.

**The fix.** The update is rehearsed again, as it is when a request for the turn loses its counter.

**The test.** `TestAnUpdateIsSavedThoughATwinTookTheCounterOfItsMoveInTheQueue` in `internal/device`.

**The cost.** None.
