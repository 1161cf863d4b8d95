# A recovered device used its counters again, and left a fork unproven

Date: 2027-01-05. Status: current.

**How it showed.** The servers acted alone, and no home was copied. They held back twenty of Bob's updates, and an administrator ended a fork of his. Once he had recovered they forked him again,
and ordered those updates on her side. Her vector then covered his, and both notes gave "unproven". The seals of attempts to recover, which the servers can make fail, did as well.
A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

**The cause.** A successor starts from the device's counter on the chosen history. But its key may have signed later counters on heads of that history, and those have a place on every branch of it.

**The fix.** Before it takes over, a successor seals until its counter is beyond them (`device/spent.go`). Of its predecessor's, only one window counts, since all later ones have views that were cut off.
The highest counter of a successor that was given up is kept in the file `spent`, until a recovery succeeds.

**The tests.** `TestWhatADeviceSignedBeforeItRecoveredHidesNoFork` and `TestWhatAFailedRecoverySignedHidesNoFork`.

**The cost.** `recover` and `resume` sign up to 256 more seals, 64 at a time, or as many as a failed attempt was ahead.
