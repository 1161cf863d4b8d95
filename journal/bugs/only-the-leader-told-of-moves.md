# Only the leader told of moves

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the nodes. A node was down while its peers moved and another was added. While that one led, it never caught up.

**Cause.** While there was a leader, only that sent its list of nodes to silent peers. The returning node hung up on it as a stranger.

**Fix.** Every node also sends its list, once a second, to a peer that answers pings and says that it is out of the log.

**Test.** `node-that-missed-moves-is-never-told-under-a-new-leader`, which was seen to fail without the fix.
