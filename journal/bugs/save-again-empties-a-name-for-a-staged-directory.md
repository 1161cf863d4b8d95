# `--save-again` empties a name for a staged directory

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the forecast of quotas. Under a tight quota, `mv site site.old; mv /stage site` leaves `site` empty.

**Cause, by reading.** The forecast counts a moved directory without its contents.

**Fix.** The forecast is gone, and the changes are [one update](../a-rename-and-its-refill-as-one-update.md).

**Test.** `save-again-empties-a-name-for-a-staged-directory`.
