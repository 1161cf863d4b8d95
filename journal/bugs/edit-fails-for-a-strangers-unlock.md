# An edit failed for a stranger's unlock

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. An edit's `close` failed with `EIO` after another machine's save under `--writeback`, whose mount held no lock.

**Cause.** The history did not tell a lease from a lock, so that save might have been a next holder's.

**Fix.** A flag in the update says that its fences are only leases. Such a save counts as a plain one.

**Test.** `edit-fails-for-a-strangers-unlock`.
