# Honest nodes served false vouches

2027-01-05

**How it showed.** One node sent the others vouches that nobody had signed. They served those, and a save through an honest node failed as tampering.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

**The cause.** A node checked the vouches of its own clients, and took those from other nodes on trust.

**The fix.** It checks every vouch, and one that comes before its epoch once that has applied. So a removed node's early vouches need no longer be forgotten.

**The test.** `TestNoNodePassesOnAnotherNodesFalseVouches` in `client`.

**The cost.** Each node verifies one signature for each vouch in the cluster, mostly outside its lock. The effect on latency was not measured.
