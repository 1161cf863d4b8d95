# Founders on empty disks began a second history

Date: 2027-01-09. Status: fixed. For copies from before the first start, see [Founding is an act](../founding-is-an-act.md).

Found by an independent test of the operator's runbooks. The three founders lost their disks and their `membership`, elected a leader among themselves, and raised alarms on every device that met them.

**Cause.** The absence of `membership` was taken as proof of a first start.

**Fix.** The proof is now positive: `node init` leaves a file `never-ran` when it makes a key, and the node removes it when it first has voters. Without it a node founds nothing, and waits for others.
The file is beside the key, since `data/` is often chosen or mounted after `node init`. Such a node still starts, because a rebuild from a backup needs it running.
It believes no introduction: its policy is the genesis, whose administrator may have been revoked. So it may need a `join` line.
A copy of the whole folder from before the first start still looks new. If all first voters get theirs back, every byte that they hold is as at the founding, when they had to begin, so no fix on the nodes is possible.

**Such copies beside later nodes.** With three founders among seven nodes, they elected a leader within 0.1 s, before the others could introduce themselves, and then never caught up (3 runs of 3).
A founding now waits a second for such calls, as a restart does, unless `never-ran` is under two seconds old. They then caught up in 3 runs of 3. A copy that does not keep times, or a later call, still escapes.

**Tried: asking the founding device** (d196c658, undone). The nodes must then wait for it, since its silence proves nothing. So nodes that were started as the manual says never passed `/readyz`,
and both scenarios that we ran failed in their set-up. The open test demands that too: of two starts with the same bytes and no device running, the first must serve.
Nor would it save any data. In the second history the founder's device raised the alarm at its first save, and the two other users were refused as not enrolled.

**Tests.** `founders-in-a-destroyed-zone-start-a-second-history`, `rebuild-from-a-backup-starts-an-empty-history`, `TestOnlyANewKeyProvesThatANodeNeverRan`, and `TestFoundersThatMayBeCopiesGiveLaterNodesTimeToCall`, which was seen to fail without its fix.
`founders-folder-from-before-its-first-start-begins-a-second-history` was then still expected to fail.
