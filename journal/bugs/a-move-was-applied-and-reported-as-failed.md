# A move was applied, and reported as failed

Date: 2027-01-09. Status: fixed.

Found by an independent test of the runbooks. In a cluster of two, `node add` with a new address timed out.

**Cause.** It read the policy again to print the `join` line, and there is no quorum until the moved node has restarted.

**Fix.** It prints the nodes that the device knows from its own amendment.

**Test.** `move-in-a-cluster-of-two-is-applied-and-exits-with-3`.
