# A second restore reused the cluster's id

Date: 2027-01-09. Status: fixed.

**Found by** a review of the limits that the manual states. Nodes that had lost their `membership` restored one backup again, and got the id of the first restore. A node that missed the second brought its history back.

**Cause.** `node restore` runs on each node alone, and all must come to one id. So the id was a function of the backup and of `membership`, and with that gone both restores have the same inputs.

**Fix.** Half of the id comes from the backup, and each node draws the other half. Nodes whose logs hold only the seed settle on one id when they meet: the voters on the lowest, and the rest on the one that has a leader.
A cluster that has worked and has no leader is how a node looks that missed the restore, so one such node is not followed. Without `membership` nobody can tell that node that it was left behind, so the logs ask for `node rejoin`.

| not taken | why |
| --- | --- |
| a label that the operator gives every node | It breaks the manual's command, and can be given twice. |
| the id of the first voter | That may be the one that missed the restore. |
| a mark in the backup | The backup may be read-only, or a copy. |

**Two bugs of this fix**, found by an independent test of it. Four restored voters that restarted waited for the fifth, which waited for their leader. It now joins once enough voters to start are in that cluster.
And a node that missed a rebuild just after the restore had an id that nobody had replaced. It now takes its sibling's, and is told.

**Cost.** Most nodes restart once by themselves after a restore.

**Tests.** `second-restore-without-membership-reuses-an-id`, `TestTheNodesOfARestoreAreSiblingsAndNoIDIsUsedAgain`,
`restored-cluster-never-starts-again-beside-its-late-voter`, `node-that-misses-the-rebuild-after-a-restore-is-not-left-behind`.
