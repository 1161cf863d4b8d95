# A kept lock was downgraded after another machine had taken it

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the client suspected it from the code. `TryLock` of a shared range succeeded beside another machine's exclusive one.

**Cause.** Only a change that gained something confirmed the hold.

**Fix.** Every change that keeps something confirms it.

**Test.** `TestAKeptLockThatWasTakenCannotBeDowngraded`.

**Cost.** It waits only if a renewal is overdue.
