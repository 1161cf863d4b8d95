# A node said that it was ready while it was far behind

**How it showed.** A wiped node replayed the log for a minute while users went on saving. It then said "ready" with 7,900 entries still to apply, so an operator would have stopped the next node too soon.
A tester found this bug in the node's metrics, during [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**Cause.** A node counted as caught up at its fence, an entry from the time of its start.

**Fix.** It must also have come within 1,000 entries of what is committed, once (`noteLevel` in `internal/server/raftlog/rejoin.go`).

**Test.** The scenario `long-replay` of the simulation (`TestScenarios`), with its entry among the old bugs.

**Cost.** A node that applies entries more slowly than they are made is not ready until the load drops.
