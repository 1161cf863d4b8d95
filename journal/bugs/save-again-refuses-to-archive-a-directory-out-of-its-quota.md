# `--save-again` refuses to move a directory out of its quota

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the forecast of quotas. Moving a directory out, making it anew and filling it fits, but is left in the list. The forecast (42fc119e) brought this. It stayed at first, since without it 20 of 50 random sequences left a name empty, and with it none of 60.

**Cause, by reading.** The forecast counts a moved directory without its contents.

**Fix.** The forecast is gone, and the changes are [one update](../a-rename-and-its-refill-as-one-update.md).

**Test.** `save-again-refuses-to-archive-a-directory-out-of-its-quota`.
