# A revoked device read later enrolments

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). Fixed in part. [The fix for devices that turn each other away](devices-that-turned-each-other-away-missed-their-fork.md) caused this bug, and a tester of that fix found it.

**How it showed.** With honest servers, a revoked device asked a newcomer's listener for its head. It was also given the amendments that had enrolled the newcomer, with the names of users and devices. No key, file or counter leaked.

**The cause.** The listener sent its enrolment with its head, before the caller had shown anything. A caller on the other side of a fork needs that to tell the listener from a stranger.

**The fix** (`gossip/appeal.go`). The listener sends its enrolment only if nodes have signed one of the caller's heads under a policy that the listener has not had.
A caller that needs the enrolment has such a policy, or the introduction would have satisfied it. One that was merely revoked has none.

**The test.** `TestADeviceThatPretendsToTurnAnotherAwayGetsOnlyItsHead` now looks at the enrolment too, and fails without the fix.
`TestDevicesFindTheirForkOverTheNetworkThoughEachTurnsTheOtherAway` has one more case, in which a new node signs the longer history.

**The cost.** One more check of signatures in such a call. No format changes. A listener that can prove none of the caller's nodes keeps its enrolment back, which is the [limit of any appeal](an-added-node-hides-a-fork-from-an-appeal.md#what-is-left).

## What is left

A revoked device can borrow a newer head from another listener. That gets it the enrolment of one that has not heard of the newest amendment
(`TestARevokedDeviceGetsNoEnrolmentWithABorrowedHead`, expected to fail). No fix has been tried. A listener asks the servers when a revoked device calls, so this lasts about a second unless it is cut off.
As before, a device that makes a call shows its enrolment to whoever answers at its peer's address.
