# Lost history hid which files were lost

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of lost disks. With some files and the horizon's cold history gone, `get -r` named no lost file, left sound ones out, and ended with "no answer".

**Cause.** Each missing block asked for the horizon. Its proof waited for the lost history, and those calls take turns.

**Fix.** The horizon is asked for only if the version is neither present nor read from a snapshot. A lost present file costs a second round of denials for that. Reading other old versions still needs the horizon.

**Test.** `get-r-stops-at-lost-files-once-old-history-is-lost-too`.
