# A wiped node never found peers that had moved or been replaced

**How it showed.** After its disk was replaced, a node dialled the addresses of the genesis for ever, or waited for founders that had been removed. A new `join` line was ignored unless it was longer.
Reviewers of the log and of the servers' storage, and the cluster's recorder, found this bug at commit 17496af.

**Cause.** The list of nodes was only in the ledger, and a replay put old lists back.

**Fix.** The newest list is kept [beside the key](a-founder-started-a-second-history.md) with its policy's number, and an older policy does not replace it. Once the node has caught up, the policy is right
whatever its number, which covers a rollback. A `join` line adds the nodes that are not known. If it has been edited since the node last caught up, its addresses win until the node has caught up again.

A device had the same trouble: it dialled the nodes of its old policy even after `join` with a new invitation. It now also tries the nodes of an invitation that names a later policy than its own.

**Tests.** `new-invitation-brings-no-new-servers.sh`, `TestTheNewestListOfNodesOutlivesTheData`, `wiped-founder-never-rejoins.sh`, `wiped-founder-never-finds-later-nodes.sh` and `wiped-node-never-finds-moved-peers.sh`. A fourth script repeated the second, and was dropped.

**Cost.** None. A node that was down while all its peers moved still needs a new `join` line.
