# Scattered garbage kept a disk full

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of full disks. Every sixth file was removed and swept, and saves were still refused.

**Cause.** A pack was rewritten only once a quarter of it was garbage, however full the disk was.

**Fix.** A sweep of a disk that has no room for the largest request rewrites each pack of which a thirty-second is garbage.

**Cost.** Such a disk may copy 31 bytes for each that it frees, in place of 3, within the budget for background work. Thinner garbage still stays.

**Test.** `full-disk-stays-full-after-a-sixth-of-the-files-are-removed`.
