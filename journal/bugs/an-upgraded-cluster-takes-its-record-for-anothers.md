# An upgraded cluster takes its own record in S3 for another's

Date: 2027-01-09. Status: open.

**Found by** an independent test of the fixes for S3. A cluster that c5aac43 had rebuilt freed nothing after the upgrade.

**Cause.** c5aac43's records name no cluster, so this one looks like [a stopped original's](a-restored-copy-swept-an-idle-clusters-bucket.md). That fix brought this bug.

**State.** The fix stays, since it ended a loss. The log names the object to delete, and the changelog has the step.

**Test.** `upgraded-cluster-that-was-once-rebuilt-never-frees-its-bucket`, which is expected to fail.
