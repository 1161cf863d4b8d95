# A hung disk stopped the cluster while every node said "ready"

**How it showed.** When the leader's syncs hung, it made no more entries after 64 MB and never handed over. When a follower's hung, its heartbeats kept the leader in office,
so a third node that had restarted could neither pass a fence nor survey. A leader whose heartbeats arrived and whose entries did not stayed for ever.
A reviewer of the log found this bug at commit 17496af.

**Cause.** Only a write that returned an error counted as failing, and nothing watched whether a leader commits.

**Fix.** A write to the log that takes over 5 s, plus a second for every 2 MB, counts as failing until it ends. The node is then not ready, says why, hands over if it leads, and ignores the leader if it does not.
A leader that has had entries waiting and committed none for 8 s, plus the same allowance, steps down and stays out of the election for 2 s.

**Tests.** The scenarios `hung-leader`, `hung-follower` and `mute-leader` of the simulation (`TestScenarios`). They replace two slow scripts that held up syncs with `strace`.

**Cost.** If every sync on most voters takes over 5 s, the cluster stops where it used to crawl. A hang is noticed only once the log writes, which a learner seldom does.
