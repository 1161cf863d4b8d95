# A node was ready with none of its blocks

**How it showed.** The disks of three nodes were replaced one at a time, each after the one before had passed `/readyz`. Every file was lost.
Reviewers of the servers' storage and of the log found this bug at commit 17496af.

**Cause.** Readiness looked only at the log. A wiped node had the ledger within a second, and its blocks only minutes or hours later. Nothing showed that.

**Fix.** Only the other nodes know what a node lacks, so it asks them (`blocks/refill.go`). Each says yes once a round of repair has ended that began after the request,
went by the same list of nodes, and left the asker lacking nothing. Until then `/readyz` fails, `cluster status` gives the reason and `forkguard_node_refilling` is 1.
This holds after every start, since an old disk cannot be told from the right one, and after every snapshot. One silent node is not waited for, because repair keeps each
block on another node too. It is waited for again as soon as it answers.

**Tests.** `TestDisksCanBeReplacedAsSoonAsEachIsRefilled`, `TestARefillDoesWithoutOneSilentNodeButNotTwo`, and the scenario
`rolling-disk-replacement-loses-files`.

**Cost.** After any restart, `/readyz` waits for a round of repair on the other nodes, which looks at 65,000 blocks a second. Clients are served meanwhile.
It stays 503 while two other nodes are silent, or the node is too full to take its share. Nodes have one new call, which older programs refuse.
