# On slow disks no leader was elected, and an orderly restart stopped the cluster

**How it showed.** With syncs of 0.8 s, no election ever ended. With syncs of half a second and one of three nodes down, a leader that was stopped in good order left no successor, and so could say no farewell.
A reviewer of the log found these bugs at commit 17496af.

**Cause.** A vote waits for a sync, and a candidate always gave up after 350 to 700 ms. A leader that stops waited 350 ms for its successor. It also made a new entry whenever Raft gave up a hand-over, so the successor never caught up.

**Fix.** From its third vote without a leader, a node doubles its election timeout each time, up to 16 times. A leader that stops makes no more entries, and waits for eight of its own recent syncs, up to 10 s.

**Tests.** The scenarios `slow-election` and `slow-farewell` of the simulation (`TestScenarios`). They replace two slow scripts that held up syncs with `strace`.

**Cost.** After several split votes the next election comes later.
