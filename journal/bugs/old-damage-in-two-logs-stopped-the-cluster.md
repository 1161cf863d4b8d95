# Bad bits in old records of two logs stopped the cluster

**How it showed.** Two of three nodes each had a bad bit in a record of the log that their ledgers had long held. After an orderly restart of all three, they said that
a quorum of the voters had damaged logs, and served nobody. A tester of the servers found this bug.

**Cause.** Only a sole voter kept the records after a damaged one. Other nodes cut the log there, and so might have lost entries that they had acknowledged.
They could not keep the rest, because the damaged record might have changed the voters.

**Fix** (`internal/server/raftlog/disk.go`). Each record of the log now has an *anchor*: a committed entry's position, with the voters as of that entry. If the records after the last damage
hold an anchor and its entry, and the ledger has reached that entry, the node goes on as if it had compacted the log there. It has then lost nothing that it needs, and does not count as damaged.

**Test.** `TestVotersGoOnThoughEachHasLostAnOldRecord`.

**Cost.** A record is about 15 bytes longer, and earlier programs cannot read it; the ledger's version already keeps them from the folder. Every node reads its log twice when it starts.
Damage to entries that the ledger has yet to take, [at the very end of the log](damage-near-the-end-of-two-logs-stopped-the-cluster.md#what-is-left), or in a log that only an earlier version wrote, is handled as before.
