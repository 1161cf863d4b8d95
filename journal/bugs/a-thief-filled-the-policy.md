# A thief who filled the policy made every home unreadable

**How it showed.** With an administrator's stolen key, five amendments added 1,048,577 groups. The other administrator's device accepted them, and at its next start said "the home is damaged".
So it could not revoke the thief. Any device that had taken that policy would fail in the same way.
A reviewer [found this bug by reading](../attacking-the-changes.md#devices-with-an-empty-memory); who reproduced it was not recorded.

**The cause.** Amendments can add groups, users, rules and keys without limit, and each adds a version. A device read no more than 1,048,576 of each from its own copy of the policy.

**The fix.** That copy has no such limits. A limit on amendments would not do for keys and versions, since a revocation adds those too.

**The test.** `TestAPolicyOfAnyLengthCanBeReadBack`. In the case above, the device now starts and revokes the thief.

**The cost.** None. The format is the same.

## A revocation that was too large

**How it showed.** After the thief had enrolled 60,000 devices with long names for an administrator, `revoke` failed with "too much work for one operation".
If it was to revoke them too, they did not fit in one amendment. If it was not, the new keys' escrow for them did not. A few thousand administrators in many groups did the same, and so would 65,536 zones.

**The cause.** A dismissal and its new keys were one amendment, whose size the thief chose.

**The fix** (`client/dismissal.go`). If that amendment is too large, the dismissal is made in parts. The first ones take the rights away, beginning with the named user's, and replace no key.
The later ones give every zone a new key, some thousands at a time. Repeating an interrupted command finishes it, since a dismissal that finds nobody to dismiss replaces every key.
A dismissal that replaces every key in a policy of over 1,000 rules is made so at once, or the thief would keep his rights while the keys are worked out.
For each zone whose key was kept back, all amendments were also fetched twice, which took four seconds. They are now read once for each amendment that is made.

**The tests.** `TestAThiefCannotBlockHisRevocationByFillingThePolicy` was marked as open, and now has a key that is kept back too. The others are in `client/full_policy_test.go`.
By hand, a revocation that kept the 60,000 devices took 47 seconds. With 66,000 zones whose keys were all kept back, the thief had lost his rights after 30 seconds, and each 5,000 keys then took longer than the last, from 48 seconds up. That was not run to its end.

**The cost.** Such a dismissal is not atomic: until it has succeeded, files can be saved under keys that the thief has. It replaces every key, and a repeated one starts again with the first zone.
A device cannot dismiss itself in parts, and says so. One key's escrow must still fit in an amendment, so with over about 180,000 administrators' devices the appointees must be revoked too.
No format changes, and amendments apply as before.

## Anchors that were too large

**How it showed.** The thief gave a few protected directories rules with 900,000 writers, and wrote there last. `revoke` never got an answer, and the administrator's device could save nothing afterwards.
A developer found it while looking for other ways to make a revocation too large.

**The cause.** The amendment that takes away a directory's last writer anchors its tip, and so repeats its rule. The device added those rules after it had checked the size, and put into its journal what no node would take.

**The fix.** The size is checked again before the amendment is counted. A dismissal in parts [makes large rules small](large-rules-blocked-a-revocation.md).

**The test.** `TestAThiefCannotBlockHisRevocationWithLargeRulesToAnchor`.

**The cost.** None for the check.
