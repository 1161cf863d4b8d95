# A damaged node took a ledger that was too old

**How it showed.** Three nodes served from damaged ledgers, and each fetched a whole one from another while saves went on. Once those had arrived, no node could serve again, and the saves in between were lost for good.
That was on real processes that kept 20 KiB of log, and took 40 s to make the checkpoints again. With the usual 128 MiB it needs a busy cluster with a long history.
A [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) found this bug.

**Cause.** A node asked for a ledger from which its log could go on. But the log ran on during the fetch, and was compacted beyond that ledger. The node then deleted its own, which alone had the effect of those entries.

A second case needed no race. A learner's log does not hold all that its ledger does. If the voters were lost and the learner then met damage, it replaced its ledger with the older one of a survivor.

**Fix** (`internal/server/node/damage.go`). A node stops its log, and only then judges the ledger that has arrived. If that is too old, it fetches another while the log stands still, or else keeps its own.
While it knows of no leader, it takes none that is older than its own.

**Tests.** `TestALedgerThatTheLogHasLeftBehindIsNotTaken` and `TestADamagedLedgerIsKeptIfNoOtherNodeHasItsUpdates`. The trial on real processes now loses nothing.
That fix first left out the checkpoint that a node writes as it stops its log. `TestWithoutALeaderASuccessorNeedsWhatTheLastCheckpointHolds` covers that.

**Cost.** A node does not serve during that second fetch. If several damaged nodes do so at once, the cluster may pause until they give up or are done.
