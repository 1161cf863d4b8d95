# Ended tokens kept a user from making any

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. A revoked device's 1,024 tokens filled the user's list, and `token list` showed none to revoke.

**Cause.** Apply sweeps only by expiry, which is all that the list holds.

**Fix.** When the list is full, `CreateToken` revokes some ended tokens and tries again. Sweeping in apply would have put 1,024 grants into one update's witness.

**Test.** `ended-tokens-keep-a-user-from-making-any`.
