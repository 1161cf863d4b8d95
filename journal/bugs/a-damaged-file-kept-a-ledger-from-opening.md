# One damaged file of a backup's ledger stopped the whole restore

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of backups: with rot in Pebble's file of options, or any table short or absent.

**Cause.** Pebble refuses to open such a folder, so nothing was salvaged.

**Fix.** The remains of a ledger, a node's too, are opened with no file of options and no check of the tables' sizes. Only reads of the bad table fail.

A backup has one copy of everything. Damage to Pebble's manifest, to the last checkpoint or to the amendments still leaves nothing that can be verified. The next `node backup` into that folder fails and says so.

**Test.** `a-restore-gets-past-a-damaged-file-of-the-ledger`.
