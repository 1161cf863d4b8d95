# A backup gave up during an election

**How it showed.** In the `recovery` profile of the [cluster's recorder](../../internal/lab/promises/README.md), the leader was killed 50 ms before `node backup` began. The backup exited with 1:
"no node gave its ledger". A new leader was there 20 ms later. Nothing is lost, but a backup is promised to succeed with one node down.
The cluster's recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**The cause.** The backup asked each node once, and a node that knows of no leader refuses.

**The fix.** It asks again for up to a minute after its first failure. So a backup with a wrong key, or of a cluster that is down, now takes that minute to fail.

At first it did so only while no node had sent anything, so it still gave up if the leader died while it sent its ledger. Now a ledger that always breaks off is fetched at least twice.

**The tests.** `backup-gives-up-while-there-is-no-leader` and `TestABackupAsksAgainWhenItsDonorDiesHalfway`.
