# A read of a purged file hung

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fixes to purging.

**How it showed.** With one node down, an idle mount of a snapshot waited for ever on a file that had been purged.

**Cause.** A read asked whether its block was purged only before it began, and after every node had denied it.

**Fix.** It also asks after each round that fails, which is when the device reviews its policy.

**Test.** `mounted-snapshot-hangs-on-a-purged-file-while-a-node-is-down`.
