# A device's own burst of saves could cost its exclusive lease

Date: 2027-01-10. Status: fixed.

**How it showed.** It was a known issue. On a slow link its renewal waited behind them.

**Cause.** Only a lock made the device leave room for renewals.

**Fix.** An exclusive lease does too. A shared one can still lapse, which costs only time.

**Test.** `TestALocksRenewalIsNotQueuedBehindABurst`.

**Cost.** Such a burst has fewer bytes in flight while the device defers changes.
