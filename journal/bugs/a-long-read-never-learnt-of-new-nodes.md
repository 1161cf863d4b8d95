# A long read never learnt of new nodes

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. It failed on a healthy cluster, at the first block whose owners were all new.

**Cause.** The list of nodes was brought up to date only once every known node had denied the block, and one of them was gone.

**Fix.** Any call for blocks that has failed for half a second has the device make a verified read, in the background, and at most every two seconds.

**Tests.** `long-read-fails-after-nodes-are-added-and-one-is-removed`.
