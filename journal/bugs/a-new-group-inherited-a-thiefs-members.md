# A new group inherited a thief's members

2027-01-05

**How it showed.** A stolen administrator's key put an accomplice in the group with the next free ID, and gave a private directory to the next group and the next user. No listing showed any of it.
After the revocation an administrator made the group `release`, and the accomplice read its directory. A new user read a directory that nobody had given him.
A [reviewer of the fixes for keys](../reviews/reviewing-keys.md) found this bug.

**The cause.** The policy may name IDs that have not been given out, and whoever got one inherited its rights.

**The fix.** The amendment that makes a user or a group also removes every earlier mention of its ID. Apply is unchanged, so old histories stay valid.

**The test.** `TestANewGroupOrUserInheritsNothingThatAThiefPlanted` in `client`.

**The cost.** None.
