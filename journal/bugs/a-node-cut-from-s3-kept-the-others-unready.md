# A node that was cut off from S3 kept the others from being ready

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the core under load, in which one node's clock was too far off for the store. Once that node had restarted, no other that restarted became ready, and it could not be removed. Nothing was lost.

**Cause.** A restart forgets which entry brought a block, so no other owner's receipt will do, and the node must upload the block again. That upload was never delegated. The node answers requests for a refill only once its old blocks are gone.

**Fix.** When its uploads fail, a node sends those blocks to one other node, which has just shown that it reaches the cluster's store. It drops them when that one has uploaded them. Going by an older receipt was rejected: its object may be under a sweep.

**Cost.** While the store is down for all, each failed pass makes one more call. The node that is cut off warns in its log, but `cluster status` does not name it.

**Test.** `one-node-cut-from-s3-keeps-all-others-from-being-ready`.
