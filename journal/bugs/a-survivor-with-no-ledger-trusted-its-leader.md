# A survivor with no ledger took one from a leader of another history

**How it showed.** A node had a vote, and later terms, in a history that a restore gave up. Then four voters were lost, and the fifth lost its ledger, but not `data/head`.
Both were started with `--lost`. The node of the abandoned history led, and the survivor took its ledger. A tester of the log found it.

**Cause.** An empty ledger passes [the comparison of histories](a-survivor-followed-a-voter-of-another-history.md) with any node, and a leader's ledger was taken with no check against `data/head`.

**Fix** (`internal/server/raftlog/snapshot.go`). A survivor that has lost its ledger and knows its head checks a leader's ledger like any other, unless it has `--trust-disk`. If the histories differ, its log names that node.

**Test.** The scenario `a-survivor-with-no-ledger-checks-its-leaders`.

**Cost.** None in format or protocol.

**Limit.** The other node can still be elected with the survivor's vote. In the trials it committed nothing and served nobody, as the survivor took none of its entries.
