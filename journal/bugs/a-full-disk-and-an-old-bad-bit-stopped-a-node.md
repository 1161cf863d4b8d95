# A node with a full disk and a bad bit in an old record did not start

**How it showed.** A node had 2 MB free, and one bad bit in a record of its log that it no longer needed. It refused to start, with "no space left on device".
A tester of [the fix that keeps the records after such damage](old-damage-in-two-logs-stopped-the-cluster.md) found this bug. Before that fix it could only strike a sole voter.

**Cause.** To drop the damaged record, the node copied the rest of its segment, up to 8 MB, to a new file. It then wrote all its entries once more.

**Fix** (`internal/server/raftlog/wal/skip.go`, `internal/server/raftlog/disk.go`). The segment is renamed, and its new name says at which offset it starts. The node then writes only its new base, as after a compaction.

**Test.** `TestSkippingDamageNeedsNoRoom`.

**Cost.** Segments have a second form of name, which earlier programs pass over; the ledger's version already keeps them from the folder. The skipped bytes stay until their segment is deleted.
