# A rewrite vanished for another machine's edit of one byte

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. `fsync` and `close` succeeded, and the file kept its old text.

**Cause.** [An attempt](rewrite-fails-for-a-strangers-lock.md) let a rewrite lose to any later save with a fence.

**Fix.** That was undone.

**Test.** `rewrite-vanishes-for-anothers-one-byte-edit`.
