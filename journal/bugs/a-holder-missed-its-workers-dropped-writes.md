# A holder's `fsync` succeeded as it dropped its worker's writes

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fix for bystanders.

**Cause.** A stranger's draft no longer named the mount's locks, so their holders were not told.

**Fix.** That fix [is undone](a-lost-lock-drops-a-bystanders-writes.md).

**Test.** `holders-fsync-succeeds-as-it-drops-its-workers-writes`.
