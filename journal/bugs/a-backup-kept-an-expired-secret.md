# A backup kept an expired secret

**How it showed.** An independent test of backups purged a file of which one version had already expired. That version stayed in the backup's folder through any number of backups, and a restore put it back on the nodes.

**Cause.** A backup only rewrote packs of which a quarter was garbage, or that had a purged block. An expired version has no name that a purge could list.

**Fix.** A backup wipes what it drops, as a sweep does. A block that an earlier attempt of the same run had used within the last second was not dropped either, so attempts now have marks that always rise.
A wipe writes in place, which would have destroyed older backups that were copied with `cp -al`. So a pack that has another name is rewritten instead, on nodes too.

**Tests.** `TestABackupKeepsNoByteOfAnExpiredVersion`, `TestAWipeLeavesACopyOfHardLinksWhole`, and the scenario `backup-keeps-an-expired-secret-after-a-purge`.

**Cost.** A backup writes as many zeros as have expired since the last.
