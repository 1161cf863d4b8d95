# A node that filled its disk while catching up did not say that the history had no room

Date: 2027-01-09. Status: fixed.

**Found by** CI, where `node-without-room-for-two-ledgers-never-catches-up` failed once in four runs. Six runs at once, with 28 to 66 MB free, showed it again.

**Cause.** A fetch stops with `ENOSPC` when under 24 MB are free, and the status then gives that reason. But Pebble holds up to 64 MB in memory, so the disk can fill first. A write then waits for room inside the fetch, which never returned to set the reason. The status said that the disk was full, and that the node was catching up.

**Fix.** The ledger reports each wait for room, and a node that is catching up then gives the reason. A larger reserve would not do: a compaction can take any amount. The scenario demands what it did. It no longer measures the leader's tables while a compaction removes them. A node with no room to open its ledger is [a case of its own](a-node-could-not-start-on-a-full-disk.md).

**Test.** That scenario, and `TestWritesThatFindNoRoomWaitForIt`.
