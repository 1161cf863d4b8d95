# A thief who filled the policy made every home unreadable

**How it showed.** With an administrator's stolen key, five amendments added 1,048,577 groups. The other administrator's device accepted them, and at its next start said "the home is damaged".
So it could not revoke the thief. Any device that had taken that policy would fail in the same way.
A reviewer [found this bug by reading](attacking-the-changes.md#devices-with-an-empty-memory); who reproduced it was not recorded.

**The cause.** Amendments can add groups, users, rules and keys without limit, and each adds a version. A device read no more than 1,048,576 of each from its own copy of the policy.

**The fix.** That copy has no such limits. A limit on amendments would not do for keys and versions, since a revocation adds those too.

**The test.** `TestAPolicyOfAnyLengthCanBeReadBack`. In the case above, the device now starts and revokes the thief.

**The cost.** None. The format is the same.

## What is left

The thief can make the revocation too large to send. After he has enrolled 60,000 devices with long names for an administrator, `revoke` fails with "too much work for one operation".
If it is to revoke them too, they do not fit in one amendment. If it is not, the new keys' escrow for them does not.
`TestAThiefCannotBlockHisRevocationByFillingThePolicy` shows the first, and is marked as expected to fail.

Room that is kept for revocations would not help, since no list is full. A fix must bound the size of every revocation, or make one in several amendments of which the first shuts out the thief.
Neither was tried. By the code, over 65,536 zones block a revocation too, as one amendment holds no more keys than that.
