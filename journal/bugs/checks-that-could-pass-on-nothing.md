# CI's checks could pass on nothing, and a slow machine failed them

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent review of the tests found it. Eleven of thirteen runs of CI had failed, several while the host stole 40 to 50% of the CPU.

**The causes, and the fixes.**

| hole | fix |
| --- | --- |
| The queue started 16 timed jobs whatever the load, and forgot stolen time within half a second | There is no such floor. Stolen cores come off the capacity, and are remembered for half a minute. An eighth of the rest is kept free |
| A marked script that exited with 1 counted as showing its bug, though any failed command gives 1 | It must print `THE BUG SHOWED: `, as Go tests do |
| A recorder's rule that judged nothing passed | Each has a least count. A run that is short, and has broken nothing, is made longer. Each fault that `-only` names strikes at least once |
| No fault run had over 64 devices, so none read without signing, and lanes came by chance | The team's recorder runs in CI with 80, and counts the saves in large epochs |
| The mounts' recorder took the wrong write for the unsaved one, if an event went on writing after a failure | A failed call remembers the write before it |

**The tests.** `TestTheLongestJobsStartWhileThereIsRoom`, `TestStolenTimeIsRememberedAfterABurst`, `TestALoneJobWaitsForCompanyOnlyIfItsCoresAreTaken`, `TestAnOpenBugThatDoesNotShowIsReported`.

**The cost.** CI takes longer.
