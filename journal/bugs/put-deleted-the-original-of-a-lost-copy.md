# Put deleted the original of a lost copy

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of commands. `rm` refused after a deferred copy was lost, but `put --delete` did not.

**Cause.** Only `rm` and `mv` asked.

**Fix.** `put --delete` and `restore` do too.

**Test.** `put-delete-follows-a-lost-deferred-copy`.
