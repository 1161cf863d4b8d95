# `O_TRUNC` before a wait for a lock erased the holder's later write

**How it showed.** Bob opened a file with `O_TRUNC`, and waited for its lock. A second later Alice, who held it, wrote a line and unlocked. Bob got the lock, found the file empty, and his save erased her line.
A tester of the client's fixes found it.

**Cause.** The truncation stayed in Bob's draft during the wait, and was repeated on the newest version. So were `ftruncate` and plain writes.

**Fix.** Once another owner is found to be in the way, what was done to the file under no lock is saved on top of its newest version, whether the call may wait or not.
A change with no lock still takes effect when it is saved, so it covers what others saved between that change and the request for the lock. For a truncation that is [an open bug](a-cut-with-no-lock-erased-a-later-save.md).

**Test.** `TestWhatCameBeforeAWaitForALockKeepsTheHoldersLaterWrite`.

**Cost.** One more update in that case. If it cannot be saved, the request for the lock fails with that error.
