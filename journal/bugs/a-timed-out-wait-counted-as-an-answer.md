# A timed-out wait counted as an answer

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the Go package. After a `Wait` had timed out, a removal was applied although the copy before it had failed unseen.

**Cause.** One flag meant both that the caller had given up, and that it knew the outcome.

**Fix.** There are two. If a submitted update fails after its caller gave up, the next update is refused with `ErrNotSaved`. Only that one is: a caller may never wait again, and its client must not be stuck for good.

**Test.** `update-follows-an-unseen-failure-after-a-timed-out-wait`.
