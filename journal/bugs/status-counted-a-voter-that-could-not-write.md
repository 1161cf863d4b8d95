# Status counted a voter that could not write

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. It said that any zone could be lost while one voter's disk was full.

**Cause.** A voter counted as working if it answered the block service's pings.

**Fix.** The answer now says whether the node is ready, and one that is not, or whose disk is full, does not count.

**Tests.** `status-calls-zones-safe-while-a-voter-cannot-write`.
