# A killed backup spoilt the last good one

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of backups. After a backup was killed, or had filled its disk, every restore from its folder failed with "bad file descriptor".

**Cause.** A store that opens a pack with no table first writes the pack's bytes back, to be sure that they are on the disk. A restore opens packs for reading only, and passed that write on.

**Fix.** A restore drops the write. Nothing in such a folder was ever damaged, so those that c5aac43 has left restore too.

**Test.** `killed-backup-makes-the-last-good-one-unrestorable`, and `a-backup-restores-wherever-the-next-one-stops`, which kills it and fills its disk at many points.
