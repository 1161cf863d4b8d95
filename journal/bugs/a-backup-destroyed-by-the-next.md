# A backup was destroyed by the next one

**How it showed.** A single node lost its disk and was started on an empty one. The nightly backup then replaced the backup's ledger with one of two epochs,
deleted all its blocks, and exited 0.
A reviewer of the servers' storage found this bug at commit 17496af.

**Cause.** A backup never compared the new ledger with the one that it replaced.

**Fix.** It now reads the old backup's head first, and fails before it changes anything unless the new ledger holds that head. It also fails if the old ledger cannot be read, or is of
another file system. A ledger that an interrupted backup left as `ledger.old` counts, for this and for a restore.

**Tests.** `TestABackupIsNotReplacedByAnotherHistory`, which puts an old disk back, and the scenario `backup-of-an-empty-node-destroys-the-backup`.

**Cost.** A backup loads two trees, one after the other. After a deliberate rollback it needs a new folder.
