# A founder with an empty or old disk started a second history

**How it showed.** A file system began on one node and grew to three. The first node's disk was replaced, or an old copy was put back. The node led alone at once,
and every device that reached it raised the alarm. A single node whose disk was not mounted founded an empty history in the same way.
Reviewers of the servers' storage and of the log found this bug at commit 17496af, and a reviewer of the fix found another case.

**Cause.** All that a node knew of its past was in `data/`. An empty folder looked like a first start, and an old one like a cluster of one.

**Fix.** A file named `membership` lies beside the key (`internal/server/node/membership.go`). It holds the file system's id, the newest list of nodes, and the last voters.
The log saves the voters there before it writes a change of them, and first does so when the node passes its first fence.

- If any node that answers a survey has such voters, the start is not a first one. Empty disks then found nothing, even with `--trust-disk`.
- A node whose disk says that it is the sole voter waits for all of its last voters, however long that takes. `--trust-disk` ends that wait.
- If the whole folder has gone back, the node hangs up on the later nodes as strangers. They then send it the signed amendments that admit them (`internal/server/node/introduce.go`),
  and it waits for them as for voters. A sole voter that restarts leaves them a second for that. If they come later, it stops serving then.

**Tests.** The simulation's scenario `lone-founder`, `TestASoleNodeThatHasRunBeforeFoundsNoNewHistory`, `TestAStrangerCannotIntroduceItselfAsANode`,
`wiped-first-node-starts-a-second-history.sh`, `first-node-with-old-disk-starts-a-second-history.sh` and `first-node-with-old-folder-starts-a-second-history.sh`.
A third script repeated the first with fixed pauses, and was dropped. The scenarios `one-voter`, `stale-answers` and `second-voter` put the last voters back too, so that they still test the older rules.

**Cost.** The node must be able to write to the folder of its key. A change of voters takes one more synced file on each node. A sole voter takes a second longer to restart.
A backup from the days of one node needs `--trust-disk` if the later nodes are gone.

**What is left.** While no later node reaches it, such a founder serves its old history. No fix is possible: all that it has and hears is what it had and heard at a restart in its days alone, when it had to serve.
A device that has seen more raises the alarm. Give a folder that is put back a `join` line with every node.
`first-node-with-old-folder-serves-while-cut-off.sh` shows it.
