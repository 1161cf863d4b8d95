# Two zones cannot protect a save

Date: 2027-01-09. Status: fixed for two nodes in each, and otherwise open.

Found by a review of the known issues. With two zones, a confirmed save can be lost with one of them.

**Tried.** 00fea074 demanded copies in both zones wherever each has two nodes or more. With three and two, and the two killed, `put` then failed, though three of five voters ran. Before, it took under a second.

**Why no fix is possible for three voters or five.** One of two zones then has a majority of them, and the manual promises that a majority goes on saving. A save that is confirmed while the other zone is silent is in one zone.
Waiting for the other only while it answers protects no save that is made during a partition, which is how the loss of a zone often begins. Four voters in a larger cluster would not ride out two failures, as five must.
`cluster status` and the commands say that it takes three zones.

**Fix, for two nodes in each zone.** There every majority has both. A block now needs a copy in each, and a dead fourth voter keeps its vote.
The cost: that cluster stops if a second node fails later, which three voters rode out. It also waits for the dead node once the other three have all been stopped, as four of five voters do.
An independent test showed that it holds only once the fourth node has got its vote. Until then there are three voters, as above. Refusing saves meanwhile would stop a working cluster for a node that was merely added.

**The wait after a restart stays open** (`two-zones-of-two-never-restart-while-one-node-is-dead`). Say A, B and C start from an orderly stop, and D is silent. In another run they had started once since, and A, B and D confirmed a save without C.
Then D died, and the zone of A and B went back to copies from that stop. The three disks can hold the same logs in both runs, so a mark of an orderly stop proves nothing. Taking the dead node's vote would end the wait, and bring back the loss above. Neither was built.

**Tests.** `two-zones-of-two-nodes-confirm-only-what-both-hold`, which was seen to fail without the fix. `five-nodes-in-two-zones-ride-out-any-two` fails with the attempt. `two-zones-confirm-a-save-that-only-one-holds` is expected to fail.
