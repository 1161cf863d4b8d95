# A node that got no entries stayed ready

**How it showed.** A voter that [could not catch up](a-slow-node-never-caught-up.md) said that it was ready, so its clients waited there and did not go elsewhere.
Who found it was not recorded.

**Cause.** Only a node that had just started was compared with the leader. After that, heartbeats were enough.

**Fix.** A node is not ready while the leader is known to have over 1,000 entries more than it has committed, and until it has applied all but 1,000 of its own. That is the limit for a start too.

**Test.** `TestANodeThatLacksManyEntriesIsNotReady`.

**Cost.** A node that returns from a partition in a busy cluster is ready only once it has nearly caught up. One that is stuck less than 1,000 entries behind still says that it is ready.
