# A newer root key opened no directory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. After a restore, a claim with a root key that was newer than the backup succeeded, and left private directories unreadable.

**Cause.** The backup's secrets are in escrow to the older root keys. Trying a key counted as enough, since a thief's escrow may open for none.

**Fix.** If the key opens nothing, and the root keys have changed since the last secret was announced, the claim fails and asks for an older key. The device is in office by then, so a team that has no such key can still resume.

**Test.** `resume-with-a-newer-root-key-cuts-off-private-directories`.
