# Undraining a node that had just stopped gave it a vote

**How it showed.** Two of three nodes were drained and stopped, and at once put back with `node undrain`. In about one run of two, the cluster then stood still until the first of them was started again.
A tester of the operator's tools found this bug.

**Cause.** The leader gives a vote to an active node whose last report is at most 11 ticks old, which is 275 ms. That report could be from before the node had stopped: in five failing runs it was 7 to 11 ticks old.
The sole voter then needed the stopped node to commit the change.

**Fix** (`spare` in `internal/server/raftlog/members.go`). Only a report that came after the node was made active counts.

**Test.** `TestANodeThatWentDownBeforeItWasUndrainedGetsNoVote`.

**Cost.** An undrained node gets its vote up to a quarter of a second later. One that fails after that report still stops a cluster of two voters, as it would at any later time.
