# A distant waiter never got a busy lock

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. One machine took a lock again as soon as it had released it, and one that was 40 ms away waited for as long as that went on.

**Cause.** Waiters poll, and the lock was free for less than their round trip.

**Fix.** After a second, a waiter takes a shared lock on the mirror of its range, beyond the bytes that programs can lock. A mount that keeps taking an exclusive lock looks there once a second,
and holds back while a waiter shows and the range is free. Any reader can pretend to wait, so that lasts two seconds at most, and then not again for ten.
A queue in the verified state was not built: it needs a new format, and a dead waiter would hold up all behind it.

**What failed.** An independent test of this fix had 200 jobs wait for one lock, and their mirrors used up the mount's 256 locks. Waiters for one range now share a mirror, and a mount holds at most eight.
With 300 jobs the requests alone did that, also before the fix. A request now waits for those ahead of it, and fails only if the locks are really held (`waiters-use-up-a-mounts-locks`).

**Cost.** One read a second for a file that is locked again and again, and two updates for a long wait.

**Left.** Waiters still have no order among themselves. Calls that may not wait, such as SQLite's, and shared locks do not hold back, as on Linux. Nor do programs without a mount.

**Tests.** `slow-waiter-never-gets-a-busy-lock`, `TestAWaiterShowsItselfUntilItHasTheLock`, `TestAMountHoldsBackForAWaiterButNotForEver`.
