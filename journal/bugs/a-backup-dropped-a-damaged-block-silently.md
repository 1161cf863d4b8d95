# A backup dropped a damaged block and reported success

**How it showed.** A reader of the code suspected it, and a test then showed it. A block had rotted on the backup's disk. The next backup noticed that, dropped the block, and exited with 0.
Until another backup was made, a restore would have lacked the block.

**Cause.** A backup ends by compacting its packs. Compaction drops a damaged block and only counts it. That suits a node, whose repair fetches another copy, but the backup never read the count.

**Fix** (`compact` in `internal/server/backup/backup.go`). The backup fails, says how many blocks were damaged, and says to run it again. That run fetches them. All else in the backup is up to date and can be restored.

**Test.** `TestABackupThatFindsADamagedBlockSaysSoAndFetchesIt`, since [every run reads all blocks](a-backup-with-holes-exited-with-0.md).

**Cost.** The operator must run the backup once more.

**Limit.** A backup does not read most of the blocks that it already holds, so damage to those shows only at a restore, as the guide says.
