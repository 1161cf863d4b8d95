# Few copysets

Date: 2027-01-08. Status: current.

**The problem.** Rendezvous hashing ranked the nodes for each block. With millions of blocks, every one of the 9,880 sets of three among 40 nodes owned some,
so any three disks lost at once lost files. The aim is a chance under 2%, which allows 197 sets. Placement must stay a function of the list of nodes alone, since clients work it out too.

**Options.** Each of the first four puts a block in one of 192 groups, and gives each group three owners. The figures are computed from the placement of 40 nodes, without zones and with three.
Movement is the mean over each node's removal, in nodes' shares, where 1 is the least possible.

| | sets | fullest node, over the mean | movement |
| --- | ---: | ---: | ---: |
| rendezvous hashing of the groups | 190, 180 | 53%, 46% | 1, 1 |
| the same, with each node capped at its share rounded up (15 groups) | 189, 183 | 4%, 4% | 1.67, 1.52 |
| a cap of one more | 188, 183 | 11%, 11% | 1.32, 1.29 |
| of two more | 188, 182 | 18%, 18% | 1.20, 1.18 |
| before | 9,880 | about 0 | 1 |

The second was chosen: the fullest disk sets the cluster's capacity every day, and a node is seldom removed. The others are the same code with a number added to `room` in `assignCopysets`.
Its worst case is a size that divides the 576 places, which leaves no slack: at 48 nodes a removal moves 4.0 shares without zones, and 1.8 with three. The emptiest of 40 nodes has 9 groups.

Two more were weighed on paper only.

- **Keep each block's best node, and give each node four pairs of partners.** That is 160 sets, grows with the cluster, and a third of the copies stay put at the upgrade. But a block whose best node goes changes
  all three owners at once, and readers must then search for it.
- **A table in the policy.** It moves the least, but only an administrator can sign a change, and every device would fetch it.

**What it costs.**

- A loss is rarer and larger: one group, 0.5% of the blocks, where it was 0.01%. The expected loss is the same.
- A node shares blocks with at most 30 others, and a dead node's copies go to at most 15.
- A cluster of over three nodes moves most of its blocks once, at the upgrade. Twelve nodes of ee36c88 with 1,373 blocks sent 6,709 copies in 3 s, since up to three holders send the same one,
  and every file was read back meanwhile. A reader asks the old best node right after the new owners. It has not been timed on a large tree; the budget of 64 MB/s a node bounds it.
- Repair freed the room of what it had handed over only at the end of a round, so that move could have needed twice the disk. A round now stops to compact after a quarter of the free space.
- Working out the table takes about 0.6 ms for 40 nodes, once for each list.

Stand-ins are ranked by the group, too. By the block, one dead node would add about 500 sets. The three owners are ordered by the block, so they share its reads.
