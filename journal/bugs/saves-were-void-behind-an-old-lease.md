# After a power cut, honest saves failed as void

**How it showed.** Forty nodes lost power for two seconds under the peak, and nine updates then failed as not saved. Nothing was lost, but no fault excused those errors.
A run on forty machines found this bug, during [the refused work](../reviews/the-refused-work.md).

**The cause.** A node stamps each update with how much of the history it has had for a lease's term, and an update that would break a younger lease was made void.
During the backlog an update took seconds to be ordered, so its stamp was stale by then. The device made such an update again, but only twice,
and only if some hold was left when the answer came.

**The fix.** The ledger now leaves such an update out, as it does one that is out of turn. Its node holds it back until the lease is old enough,
and proposes it again. The device sees only a delay, and its retry is gone.

**The tests.** `TestANodeLeavesOutAnUpdateThatWouldBreakAYoungHold` in `state`, and `TestASaveThatWasLeftOutIsLookedAtAgainWhileThereAreHolds` in `front`.
They replace two tests that demanded the void and the retry. The run on forty machines was not repeated.

**The cost.** While there are holds, an update that is proposed again waits up to 10 ms longer.
