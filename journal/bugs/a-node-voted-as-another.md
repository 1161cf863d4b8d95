# A node voted as another

**How it showed.** A `join` line that left out a node gave the new node another's id. A node with another genesis was taken in as a voter. The old process of a moved node went on voting beside the new one.
Reviewers of the log and of disks and buckets found this bug at commit 17496af, and a reviewer of the fix found another case.

**Cause.** Nodes knew each other by their keys alone, and kept their connections when an address changed.

**Fix.**

- Each report says under which id its sender knows the receiver. A node ignores a report for another id, so it never comes to vote, and says why.
- A node names its file system in the TLS handshake, as a hash in the server name. A call from another file system is refused, and both nodes report it as their trouble.
  A node whose genesis is not the one that it has served before does not start.
- When a peer's address changes, the links to it are closed both ways. Answers then go to the new address only.
- A voter that has yet to apply the move still talks to the old process. So a process passes its fence only once every quorum has another voter that has answered it, and which therefore knows its address.

**Tests.** `wrong-join-line-gives-a-node-another-id.sh`, `node-with-another-genesis-spoils-the-history.sh`, `TestAMovedNodeVotesOnlyOnceEnoughVotersKnowOfTheMove`, and `TestTheOldProcessOfAMovedNodeNoLongerCounts`, which replaces a script that depended on the timing of pauses.

**Cost.** Someone who watches the network can tell that two nodes belong to one file system.
A node that starts must reach a quorum of the voters, where the leader alone used to do.
