# A restore filled a small disk

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of backups. A node of three copied blocks until its disk was full.

**Cause.** Room was checked only where `--own-share` would have helped.

**Fix.** Every restore adds up the blocks that it will take, and refuses before it writes any.

**Test.** `restore-fills-the-disk-of-a-small-cluster`.
