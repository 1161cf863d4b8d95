# A thief's anchor outlived his revocation

2027-01-05

**How it showed.** A stolen administrator's key set a protected directory's anchor to the hash of a made-up link. After its revocation the policy still backed that link,
so the servers and enough vouchers could have shown it at any device's first look.
A reviewer of [the refused work](../reviews/the-refused-work.md) found this bug.

**The cause.** An anchor stayed until another was needed.

**The fix.** Every amendment clears an earlier anchor that is not the hash of the directory's last link. Old states are judged by the policy of their time, and need no later anchor.

**The test.** `TestARevocationClearsAnAnchorThatAThiefPlanted` in `client`.

**The cost.** None, but for one more rule in such an amendment.
