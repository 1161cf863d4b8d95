# A mount in an outage ended a job's cache

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the clients. A job mounted its home while the servers paused, and its `cache serve` exited for good.

**Cause.** A command that stopped only to move into the mount waited for its confirmation, as at its real end, and failed.

**Fix.** No move waits for that. A command that has moved confirms all results of its home when it ends. One that is signalled between two processes fails as interrupted.

**Test.** `a-mount-in-an-outage-ends-a-jobs-cache`, which failed without the fix.
