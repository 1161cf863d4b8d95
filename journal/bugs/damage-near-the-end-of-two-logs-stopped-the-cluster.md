# Bad bits near the ends of two logs stopped the cluster

**How it showed.** Two of three nodes had a bad bit in the last record but one of their logs. Their ledgers had held that entry for ten seconds. After a crash of all three, nobody was served.
A tester of [the fix for damage to older records](old-damage-in-two-logs-stopped-the-cluster.md) found this bug.

**Cause.** A node went on from an anchor only if the anchor's entry was among the records that were left. A record's anchor is older than its entries, so the last record alone never sufficed.

**Fix** (`internal/server/raftlog/disk.go`). An anchor just before the first entry that is left will do too. It is committed, so whatever the node wrote at the next index follows on from it.
A node that takes a snapshot forgets its anchor, which may be of a history that was given up.

**Test.** `TestVotersGoOnThoughEachHasLostItsLastRecordButOne`.

**Cost.** None.

## What is left

If the damaged record holds the log's last entry, or all later records were written before its entries were committed, no anchor reaches far enough.
The node then counts as damaged, and a quorum of such nodes waits for the operator (`TestVotersGoOnThoughEachHasLostItsLastEntry`). Nothing is lost.
A fix would have a log that falls idle write one more record, which says where it ends. That has not been tried.
