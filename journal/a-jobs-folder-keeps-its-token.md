# A job's folder keeps its token

Date: 2027-01-09. Status: open.

**Found by** a review of the limits that the manual states. Whoever later gets the runner's account or disk gets the token, which works until it ends.

**Cause.** `client.Open` takes only the folder that `NewJob` returned, and a job is many commands, none of which knows that it is the last.

**Why it stays.** No code was tried. Deleting ended jobs' folders would delete their notes and alarms, and spare only tokens that no longer work. The fix is to keep the job's credential alone, and to pass the token at every `Open`, which changes the Go package's contract.

**Test.** `TestAFinishedJobLeavesNoTokenInItsFolder`.
