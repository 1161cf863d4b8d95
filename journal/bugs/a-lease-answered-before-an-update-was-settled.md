# A lease answered before an update was settled

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the Go package. A read under `SettleFirst` said "no such file", and the update then applied.

**Cause.** Only reads that went to the servers waited.

**Fix.** The wait comes before the choice of who answers.

**Test.** `settle-first-misses-an-update-that-then-applies`.
