# A damaged ledger was replaced by one of another history

**How it showed.** A node that had met damage in its ledger fetched one from a node that had been away during a restore, and would have deleted its own for it.
A developer found this while looking for siblings of [a tester's find](a-node-took-another-history-without-lost.md).

**Cause.** `fetchLedger` took the first ledger whose index was high enough, and both histories use the same indexes.

**Fix** (`checkSameHistory` in `internal/server/node/damage.go`). The node compares the two heads at the size of the shorter ledger, and asks the next node if they differ.
If the damage keeps it from reading its own head, it [compares with `data/head`](a-ledger-without-a-head-was-replaced-by-another-history.md).

**Test.** `TestADamagedLedgerIsNotReplacedByOneOfAnotherHistory`.

**Cost.** The fetched ledger is opened once more, without its tree.
