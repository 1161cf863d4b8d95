# A job's log of a tree began before the horizon

Date: 2027-01-10. Status: current.

**How it showed.** Once the epoch of its token had expired, a job's `log -r` printed nothing and failed with "expired".
An independent test of the core found this bug at commit 250a4590.

**The cause.** A job began at its token's epoch, and did not ask for the horizon.

**The fix.** It begins at the later of the two.

**The test.** `TestAJobsLogOfATreeOutlastsItsTokensEpoch`, and the scenario `jobs-log-of-a-tree-fails-once-its-tokens-epoch-has-expired`.

**The cost.** The three requests for the horizon, which a device made already.
