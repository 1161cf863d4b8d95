# A job's folder kept its token

Date: 2027-01-09. Status: fixed.

**Found by** a review of the limits that the manual states. Whoever later got the runner's account or disk got the token, which works until it ends.

**Cause.** `client.Open` takes only the folder that `NewJob` returned, and a job is many commands, none of which knows that it is the last.

**Fix.** The folder holds only the token's public grant. `NewJob` keeps the rest in the process's memory, where `Open` finds it, so programs that call both go on working.
That alone was not enough: the job's credential is in its journal, and with the folder's key it could still have removed files. So the key that a job signs with is derived from the token's and the folder's together.
With no token, the folder gives and compares notes, and signs no structure.

It costs a step: a program that opens a job which another process made must call `NewJob` too. A folder from c5aac43 keeps its token and its key, since it may have updates pending.

**Test.** `TestAFinishedJobLeavesNoTokenInItsFolder`, `a-jobs-folder-gives-only-its-note`, `TestAJobsFolderThatHoldsItsTokenKeepsItsKey`.
