# A backup with holes exited with 0

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of backups. A backup that lacked a snapshot's block only warned. A block that rotted in the backup's folder stayed so through every later run.

**Cause.** Both were guesses. An absent block of an old version was taken to have expired during the backup, and a block in the folder's index was taken to be sound.

**Fix.** If blocks are absent, the backup fetches a newer ledger. What had expired is not in that one, so a block that it still names is lost: the backup finishes, and exits with 1.
Each run also reads all that the folder holds first, and fetches damaged blocks again. That costs one pass over the backup's disk for each run. A sample would be cheaper, but then exit code 0 would prove nothing.

**Test.** `backup-with-a-hole-in-a-snapshot-exits-0`. `TestABackupThatFindsADamagedBlockSaysSoAndFetchesIt` replaces a test that let only the run after next mend such a block.
