# The last holder of a block answered last

The recorder's profile `voters` broke `no-needless-void` once, on a busy machine. A file of 427 KB was uploaded to a cluster of three, one node lost its disk, and the update was ordered as void, though no node was silent.

The first guess was that the copy to the restarting node had timed out. But the void came within the three seconds that this may take. The count of a block's copies ends once too few nodes are left to make two.
If the two nodes without it answer first, the third's copy is never seen, and so is not replicated. That is right before an upload, where a block that is called missing is only sent again. For an update it is not.

`Lost` now tries to fetch and replicate what the count has not found, for three seconds. Only updates that would have been void pay for that. Having every count wait for all nodes would let one paused node slow every upload.
`TestABlockWhoseLastHolderIsSlowIsNotLost` fails without the change. The logs of the run fit this cause, but do not prove it.
