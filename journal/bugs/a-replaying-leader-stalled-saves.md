# A leader that was still applying its log stalled all saves

**How it showed.** A wiped node was elected soon after it had fetched the log, and nothing was saved for 10 to 50 s.
The stall was known; a reviewer of the log and the cluster's recorder found this cause at commit 17496af.

**Cause.** A node may vote and lead once it holds the log. A leader makes no entry while it is 64 ahead of its Machine, and it handed over only if the Machine applied nothing at all.

**Fix.** A leader whose Machine has been over 128 entries behind for 100 ms hands over, and such a node declines a hand-over. A leader's own entries cannot put it that far behind, so load causes no hand-over.
The node may still win an election, since it may be the only one with the whole log. It does not say that it is ready before it has applied that log.

**Test.** The scenario `slow-replay` of the simulation (`TestScenarios`). It replaces two scripts that measured the stall with a clock.

**Cost.** One more election in that case.
