# A rotten epoch stopped a restore

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of backups. Four bad bytes among past epochs made the whole backup useless.

**Cause.** A restore copied the ledger record by record, and stopped at the first error.

**Fix.** It reads its copy whole first, which costs one more pass. If that is damaged, it mends it as a sole node mends its own, and warns of the epochs that are lost.

**Test.** `four-bad-bytes-in-a-backups-old-history-stop-the-restore`.
