# A new device cannot claim office after a restore

Date: 2027-01-09. Status: open.

**Found by** an independent test of recovery. Its claim applied, and the device then called the servers tampering.

**Cause.** Its invitation names a policy that was cut off.

**State.** The claim now refuses before it changes anything, and names the ways out.

**Why it stays so.** An invitation promises that the newcomer never works under an earlier policy. The new device has only that policy's hash, so it cannot tell a lost snapshot from a lost revocation.
If it took office anyway, its first act would be to give every directory's new keys to all devices of the servers' policy, a revoked thief's among them. Colleagues' `recover` would object only afterwards.
The colleague who made the invitation has the whole policy, and the same root key puts that device in office (`TestAUserWithARootKeyResumesWhenNoAdministratorIsLeft`). So a way on exists whenever such an invitation can be had.

**Test.** `new-device-cannot-claim-office-after-a-restore`, which is expected to fail.
