# A stale view outlived a sleep

**How it showed.** After a laptop had slept, a mount with `--stale` could show a view that was hours old, for up to ten seconds.
Reviewers of the mount suspected this bug, and a [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) reproduced it.

**Cause.** The view's age was measured by a clock that stops during sleep.

**Fix.** It uses the clock of leases and locks.

**Test.** `TestAStaleViewAgesWhileTheMachineSleeps` in `internal/access/mount`.

**Cost.** None.
