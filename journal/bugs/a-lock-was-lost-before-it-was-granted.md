# A wait for a lock failed, for a lock that was never granted

**How it showed.** The leader was killed while it granted a lock. The mount heard nothing for three seconds, another machine took the lock, and the waiting `flock` failed with `EIO`.
The mounts' recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**Cause.** The mount passed on the loss although the program had held nothing.

**Fix.** If the owner holds no range, the request starts again with a new lock.

**Test.** `TestALockThatIsLostBeforeItsOwnerHearsOfItIsTakenAgain` in `internal/access/mount`.

**Cost.** Such a request waits on where it used to fail.
