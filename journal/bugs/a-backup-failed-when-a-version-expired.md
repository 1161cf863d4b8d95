# A backup failed if a version expired while a node was down

**How it showed.** An independent test of backups paused one until a round of garbage collection had passed, with one node stopped. It failed after a minute, and wrote no ledger.

**Cause.** It did without a block only if every node denied having it, and tried again with a later ledger only for scratch files and cold history. A present file that was removed and purged meanwhile failed it too.

**Fix.** Any block that no node gives leads to another attempt, up to three. The later ledger says whether it is still needed.

**Tests.** `TestABackupOutlastsAnExpiryWhileANodeIsDown`, and the scenario `backup-fails-if-a-version-expires-while-a-node-is-down`.

**Cost.** A backup that cannot succeed fetches the ledger three times, and with a silent node takes three minutes to say so.
