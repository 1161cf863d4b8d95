# A node that missed a move never caught up

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. It kept calling the old address. In a cluster of three, that stopped everything for good.

**Cause.** Addresses travelled only in the log, which it needed the moved node to get. Peers sent their list only if that was longer.

**Fix.** Peers compare the numbers of their policies, and send the newer list. A leader, or a node without one, also sends its list to silent peers, whose calls may all be going astray.
The addresses are kept in memory, and reach every part of the node. A list from a node that is ready also wins over an outdated `join` line.
An address is replaced, and never dialled beside another, so a moved node's old process is in no quorum.

**Tests.** `move-while-a-node-is-down-stops-three-nodes-for-good`, `node-that-missed-a-move-cannot-follow-the-moved-leader`, `TestANodeHearsOfAllTheMovesThatItHasMissed`, and the recorder's profile `moves`.
