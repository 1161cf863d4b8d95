# A new device could not claim office after a restore

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. Its claim applied, and the device then called the servers tampering. A first fix made the claim refuse, even if only a snapshot had been lost.

**Cause.** Its invitation names a policy that was cut off. The device had only that policy's hash, so it could not tell a lost snapshot from a lost revocation.
And its first act in office is to give every directory's new keys to all readers of the servers' policy.

**Fix.** An invitation also names a **fallback**: the earliest policy after which no right was withdrawn, except by revoking up to 16 ordinary devices, whose keys it lists.
`root claim` accepts a history that has the fallback, and revokes those devices before it gets any key. Once it has found its own amendment in the policy, it pins that policy in place of the invitation's, and warns.
If it is killed in between, the next claim does that. A newcomer who does not claim still demands the inviter's policy.

At first the claim's own amendment revoked them. An independent test showed that this is refused if one of them had saved last in a protected directory, which only an enrolled device can anchor.

**Where it still refuses.** If the restore has cut off a demotion, a removal from a group, a new or narrower rule, a setting, a purge or a node's removal, the new device would hand out rights that its inviter knew to be withdrawn.
An invitation promises that it will not. To take them away again, as `resume` does, needs the lost amendments, which can be megabytes, and the inviter cannot know where the backup ends.
Her own device has them, and the same root key puts it in office (`TestAUserWithARootKeyResumesWhenNoAdministratorIsLeft`). The error says so.

**Tests.** `new-device-cannot-claim-office-after-a-restore`, `claim-after-a-restore-fails-if-a-revoked-device-wrote-in-a-protected-directory`, and `client/fallback_test.go`. The second, and the claims that must succeed in the third, failed without their fixes.
