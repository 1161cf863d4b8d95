# Tokens got no new keys after an interrupted change, or once their maker read again

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. Every job failed after a killed `revoke`. Jobs also hung for good after their maker had left a group and rejoined it.

**Cause.** Tokens got keys only as the last step of a call that had announced some. Nothing recorded that they were owed, and a new reader announces none.

**Fix.** The home notes the debt before any amendment that may change which keys a token needs. It is cleared once each working token's needs have been compared with the registry. The same call does that, or a repeated one, or the home's next command. It costs a synced file for each such amendment, and a read for every 32 users once any token has been made. If that home never works again, another administrator must run `rekey`, as the job's error says.

**Test.** `TestJobsDoWhatTheirMakerCanAcrossChangesOfKeys`, `jobs-get-no-keys-after-an-interrupted-revocation`, `jobs-get-no-keys-once-their-maker-is-a-reader-again`.
