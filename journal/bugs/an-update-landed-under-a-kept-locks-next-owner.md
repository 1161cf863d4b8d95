# An update landed under a kept lock's next owner

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the client found it. One owner's save timed out, it unlocked, and a second owner in the same program read the old text. The save was then applied, and the second overwrote it.

**Cause.** A kept lock changes hands with no structure, so the update's fence stayed good.

**Fix.** The hand-over waits for the updates under it: see [the rule for locks](../a-lock-waits-for-its-updates.md).

**Test.** `TestNoPartOfALockPassesOnAheadOfAnUpdateUnderIt`, and the scenario `kept-lock-lets-a-former-holders-update-land-under-the-next`.

**Cost.** An unlock waits while an update under it is unsettled.
