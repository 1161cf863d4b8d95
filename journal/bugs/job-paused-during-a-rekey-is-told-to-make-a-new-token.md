# A job that was paused during a `rekey` was told to make a new token

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. Its keys were there by then.

**Cause.** `findForJob` gave up by the clock, with no last look, and under a time limit of its own.

**Fix.** It gives up only on the answer to a read that began after its patience had ended.

**Test.** `job-paused-during-a-rekey-is-told-to-make-a-new-token`.
