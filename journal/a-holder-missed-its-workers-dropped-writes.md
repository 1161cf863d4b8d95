# A holder's `fsync` succeeded as it dropped its worker's writes

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fix for bystanders.

**Cause.** A stranger's draft no longer named the mount's locks, so their holders were not told.

**Fix.** A draft that is dropped for a lost lock is reported to all that are held.

**Test.** `holders-fsync-succeeds-as-it-drops-its-workers-writes`.
