# An update that was signed again lost its caller, its tag and its age

Date: 2027-01-10. Status: current.

**How it showed.** A job's `rm -r` failed, and the job was paused. The next job got its slot and saved there. When the first woke, it
deleted that output. Beside a copied home, a read under `SettleFirst` called an update absent that then applied, in 16 of 1,683 such reads.
An independent test of the core found both at commit 250a4590.

**The cause.** An update whose counter another copy or job has used is signed again. That took a shorter way than the first signing, and so
the new structure had no link to its caller and no tag. Withdrawal, `SettleFirst`, `LastTagOutcome` and the wait of an unlock all go by those.
It also had a new time, from which a later run counted its age.

**The fix.** `countUpdate` is the only way to sign an update. A stale removal is not signed again, and an update that nobody waits for keeps
the time at which it was asked for.

**The test.** `TestAStaleRemovalThatLostItsCounterIsNotSignedAgain`, `TestARemovalThatWasSignedAgainKeepsItsAge`, `TestAnUpdateThatWasSignedAgainKeepsItsTag`, and the
scenarios `jobs-failed-rm-lands-later-once-another-job-has-its-slot` and `settle-first-misses-an-update-that-was-signed-again`.

**The cost.** None on the way of a plain save, which runs the same code as before.
