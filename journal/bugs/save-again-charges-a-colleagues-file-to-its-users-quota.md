# `--save-again` charges a colleague's file to its own user

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the forecast of quotas. A rotation of logs fits, but is left in the list. The forecast (42fc119e) brought this. It stayed at first, since without it 20 of 50 random sequences left a name empty, and with it none of 60.

**Cause, by reading.** The forecast charges every file to the user who recovers.

**Fix.** The forecast is gone, and the changes are [one update](../a-rename-and-its-refill-as-one-update.md).

**Test.** `save-again-charges-a-colleagues-file-to-its-users-quota`.
