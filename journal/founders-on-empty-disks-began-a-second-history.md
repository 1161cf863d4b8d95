# Founders on empty disks began a second history

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. The three founders lost their disks and their `membership`, elected a leader among themselves, and raised alarms on every device that met them.

**Cause.** The absence of `membership` was taken as proof of a first start.

**Fix.** The proof is now positive: `node init` leaves a file `never-ran` when it makes a key, and the node removes it when it first has voters. Without it a node founds nothing, and waits for others.
The file is beside the key, since `data/` is often chosen or mounted after `node init`. Such a node still starts, because a rebuild from a backup needs it running.
It believes no introduction: its policy is the genesis, whose administrator may have been revoked. So it may need a `join` line.
A copy of the whole folder from before the first start still looks new. If all first voters get theirs back, every byte that they hold is as at the founding, when they had to begin, so no fix on the nodes is possible.
Only an administrator's device could know better, by being asked at each first start. Devices that have worked raise the alarm.

**Tests.** `founders-in-a-destroyed-zone-start-a-second-history`, `rebuild-from-a-backup-starts-an-empty-history`, `TestOnlyANewKeyProvesThatANodeNeverRan`.
`founders-folder-from-before-its-first-start-begins-a-second-history` is expected to fail.
