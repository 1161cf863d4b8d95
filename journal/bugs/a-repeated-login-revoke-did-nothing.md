# A repeated `login --revoke` did not finish the first

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. After the service was killed, colleagues lacked the new keys of the last directories, and the repetition exited with 0.

**Cause.** The service took a device that the policy calls revoked for a finished revocation. It also gave the work 30 s in all.

**Fix.** It writes each revocation down in `/.signon/.revoking` first, and finishes all of those at its start and for each caller, with no time limit. Simply revoking again would let any person change all keys at will. `user sync` had the same mistake, and keeps its step in the home.

**Test.** `TestARevocationThatWasCutShortIsFinished`, `TestAnInterruptedRevocationIsMadeAgain`, `repeated-login-revoke-leaves-everybody-without-the-new-keys`.

**Cost.** Two more saves for each revocation.
