# A ledger that showed no head was replaced by one of another history

**How it showed.** A node's ledger was too damaged to show its head. The node fetched one from a node that had been away during a restore, and would have deleted its own for it.
The developer of [the fix for lesser damage](a-damaged-ledger-was-replaced-by-another-history.md) had left this case open.

**Cause.** With no head to compare, the node took any ledger, although it keeps its last head in `data/head`.

**Fix** (`checkSameHistory` in `internal/server/node/damage.go`). It now compares with that. A ledger that ends before that head cannot be compared, and is taken only under `--trust-disk`.

**Tests.** `TestALedgerWhoseHeadCannotBeReadIsNotReplacedByOneOfAnotherHistory` and `TestALedgerWhoseHeadCannotBeReadIsReplacedByOneOfItsOwnHistory`.

**Cost.** Such a node may have to ask again, until another's checkpoint has reached its own. A node that has lost `data/head` too [still has nothing to compare](a-node-took-another-history-without-lost.md#what-is-left).
