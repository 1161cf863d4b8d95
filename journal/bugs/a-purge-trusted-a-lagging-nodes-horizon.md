# A purge trusted a lagging node's horizon

Date: 2027-01-10. Status: fixed.

**Found by** a reading of the code. `purge` exited with 0 although no node had been shown to free the expired versions.

**Cause.** It took the horizon from whichever nodes answered its first question. If those all lagged, it waited for too early a sweep, or for none.

**Fix.** It makes a fresh read first, which also gives it the present list of nodes. Only a node whose history has reached that read's size may name the horizon.

**Test.** `TestAPurgeDoesNotGoByALaggingNodesHorizon`.
