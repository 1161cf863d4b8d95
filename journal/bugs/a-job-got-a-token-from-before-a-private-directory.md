# A job got a token from before a directory was private

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of the connectors. It read the directory's past with `get -r --at`.

**Cause.** Jobs share a token for a quarter of its life, and that holds the keys of its time.

**Fix.** A token is shared only while the policy is unchanged. Each job reads the policy itself, so it cannot join an earlier job's older answer.

**Test.** `TestAJobGetsNoTokenFromBeforeADirectoryBecamePrivate`.

**Cost.** One more token for each change of the policy that a trade follows, of the 1,024 that a user can have.
