# An unlock of one range overtook an update

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the client found it. A save that waited behind others in a protected directory was applied while a colleague held the range. A downgrade did the same.

**Cause.** Renewals are signed ahead of the slow lane, and a fence names the hold, not its ranges.

**Fix.** Giving up any part waits for the updates under the lock: see [the rule for locks](../a-lock-waits-for-its-updates.md).

**Test.** `TestNoPartOfALockPassesOnAheadOfAnUpdateUnderIt`.

**Cost.** Such an unlock waits while an update under it is unsettled.
