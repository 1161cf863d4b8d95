# Trouble with old records of the log lost newer ones

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A single node had a bad bit in a record that it no longer needed. After a crash it deleted all later records. | The log was cut at the first damage. | A sole voter keeps the records after the last gap, if they follow on from its checkpoint (`wal.SkipDamage`). [Other nodes now do so too](old-damage-in-two-logs-stopped-the-cluster.md). | `TestOldDamageCanBeSkipped`, `TestDamageInAnOlderSegmentCanBeSkipped`, `one-bad-bit-in-old-log-loses-new-saves.sh` |
| One old segment could not be deleted, and the next start threw away the newer log. | The segment was forgotten, and later deletions left a hole. | It is deleted first the next time. | `TestAFailedDeletionLeavesNoHole` |
| A sync failed and was tried again. After a reboot the log ended before records that were reported as synced. | Linux may drop what a failed sync did not write, and only the last record was written again. | All records since the last sync are kept in memory, and written again. | `TestARetriedSyncLeavesNoHole` |

Reviewers of the log and of disks and buckets found these bugs at commit 17496af.

**Cost.** Up to a segment, 8 MB, of memory. A sole voter reads its log twice when it starts.
