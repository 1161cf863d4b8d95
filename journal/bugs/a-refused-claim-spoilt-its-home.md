# A refused claim spoilt its home

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. After a claim with an old invitation, one with a new invitation failed too.

**Cause.** The home kept the charter that it had signed, and the new invitation's had the same number.

**Fix.** The invitation's wins a tie.

**Test.** `claim-with-an-old-invitation-spoils-the-home`.
