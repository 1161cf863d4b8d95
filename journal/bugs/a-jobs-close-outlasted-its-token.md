# A job's close outlasted its token

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the clients. If a token expired while its job's mount had a save in flight, that `close` never returned.

**Cause.** A mount waits for the outcome of a signed update through any refusal. No node admits that job again, so the outcome never came.

**Fix.** The wait ends when the servers say that the token has ended. For an expiry the job's own clock must agree. The call fails with `EIO`.

**Cost.** As after an alarm, such a save may have applied. The job cannot repeat it, since its token has ended. Nodes that answer an ended job about its pending updates were not built.

**Test.** `a-jobs-close-hangs-if-its-token-expires-during-the-save`, which failed without the fix.
