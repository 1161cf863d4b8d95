# A move in a busy cluster of two applies, and exits with 3

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the core. It is a race, seen in 2 of 9 moves beside writers. That was before nodes called a moved voter's former address, which ended it.

**Cause, by reading.** `peer.update` ends the quorum as the amendment applies, and the command's answer sometimes needs more from the cluster.

**Test.** `move-in-a-busy-cluster-of-two-is-applied-and-exits-with-3` passed 60 moves in three runs. With `goBack` taken out, two runs failed at moves 7 and 2.
