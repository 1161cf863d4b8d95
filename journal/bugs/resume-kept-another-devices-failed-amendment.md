# `resume` kept another device's failed amendment

2027-01-05

**How it showed.** An administrator's laptop was told that a promotion was not saved. Hostile servers applied it on a branch. Another administrator's device resumed that branch, and the promotion stood.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

**The cause.** `resume` recognised only a failed amendment of its own device. Another's looked like one that was made on the branch on purpose, which must be kept.

**The fix.** The two differ in their counter. `resume` fetches the epoch in which the branch's first amendment applied. If the device's own version vector already counts that structure's counter,
and its history lacks the amendment, then it failed there. Rights that the device's policy lacks are then taken back, as when amendments were cut off. If that epoch has expired,
it assumes the same, unless nothing was cut off. It looks again after each audit, because the servers can hold such an amendment back until `resume` has begun.

**The tests.** `TestResumeTakesBackAnotherDevicesAmendmentThatHadFailed`, and `TestResumeKeepsAnotherDevicesAmendmentThatWasMadeOnTheBranch` for the opposite case.

**The cost.** One more question to the servers. If that epoch has expired, or the other administrator's home was rolled back along with the servers, `resume` can undo what she granted on the chosen side.
A device that it shuts out for that reason needs a new home.

**What cannot be fixed.** If the amendment failed on a third history, which the resuming device never saw, then all that this device knows is the same as if it had succeeded.
The threat model says so: "not saved" is said of one history. Let the device that was told so resume.
