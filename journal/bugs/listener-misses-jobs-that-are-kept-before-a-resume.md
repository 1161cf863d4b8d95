# After a `resume`, listeners missed forked jobs

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. Servers kept a token's jobs on a branch from before a resume. 45 of them succeeded and reported to the listener, which said nothing.

**Cause.** A receipt of another generation is unplaced, and only whole notes judged those. A short job sends only a datagram, so no notes followed, and the listener dropped it.

**Fix.** If one of its nodes, past or present, has signed such a receipt, the listener has the servers prove that it lies on its history. Otherwise it warns, and runs the home's `on-alarm` command. The same holds for a receipt of a later generation than the servers show it.

It raises no alarm, which would stop it. After an honest restore, a receipt from the lost stretch is the very same bytes, a head has no time in it, and anybody who has seen a datagram can send it again. For that reason too, warnings come at most once a minute, and then ever more rarely, down to one an hour.

**Test.** `listener-misses-jobs-that-are-kept-before-a-resume`.
