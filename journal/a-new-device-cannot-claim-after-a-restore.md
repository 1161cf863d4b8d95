# A new device cannot claim office after a restore

Date: 2027-01-09. Status: open.

**Found by** an independent test of recovery. Its claim applied, and the device then called the servers tampering.

**Cause.** Its invitation names a policy that was cut off.

**State.** The claim now refuses before it changes anything, and names the ways out. Ignoring the invitation would let servers start the new administrator from before a revocation.

**Test.** `new-device-cannot-claim-office-after-a-restore`, which is expected to fail.
