# Removed nodes made voters send clients away

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the nodes, by reading. After enough replacements, the leader of three nodes, and later all three, sent each client away once a minute.

**Cause.** The size of the cluster counted every node that it ever had.

**Fix.** It counts the active ones.

**Test.** `TestRemovedNodesSpareNoLeaderItsClients`, which was seen to fail without the fix.
