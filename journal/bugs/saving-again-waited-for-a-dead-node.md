# Saving again waited for a dead node

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of recovery. With one node down, a lost large file kept all later changes from being repeated.

**Cause.** Contents counted as gone only once every node had denied them.

**Fix.** If the servers do not hold them safely, they get five seconds of silence, and are then left. Nothing is destroyed on that guess: the change stays in the list for the next run.

**Test.** `save-again-stops-at-a-large-file-while-one-node-is-down`.
