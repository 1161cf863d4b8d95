# Backups and restores miscounted their blocks

**How it showed.** Once the history around a snapshot had expired, every backup warned of missing blocks, and failed while any node was down, though nothing was lost.
And a restore from a backup whose pack was cut short exited 0 with no warning.
A reviewer of the servers' storage found these bugs at commit 17496af.

**Cause.** A backup wanted all that one node keeps. That includes the versions between that node's checkpoint and a snapshot, which no client can ask for, and which nodes with
other checkpoints rightly free. A restore went by what the packs still held, so it could not miss anything.

**Fix.** Both now go by the states that are served (`Ledger.ServedContents`): each snapshot, the horizon, and all that was saved after it. A restore warns of each such block that the backup lacks.

**Tests.** `TestABackupHoldsWhatIsServedAndNoMore`, and the scenario `restore-is-silent-about-a-damaged-backup`. The test replaces a script that depended on when each node wrote its checkpoints.

**Cost.** A backup and a restore rebuild each snapshot that is older than the horizon, and read those of its directories that differ from the others'.
