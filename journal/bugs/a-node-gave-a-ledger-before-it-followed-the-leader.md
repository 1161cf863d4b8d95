# A node gave its ledger away before it followed the leader

**How it showed.** In the simulation, all voters had lost their ledgers and last heads. They elected a leader, and took the ledger of a learner that had been away during a restore, and had not yet heard from them.
The developer of [the fix for nodes that know their last head](a-node-took-another-history-without-lost.md) had left this case open.

**Cause.** A node with nothing to compare took any ledger that was long enough, and any node gave one.

**Fix** (`followsLeader` in `internal/server/raftlog/snapshot.go`). A node that knows of a leader puts the leader's term into its request to any other node.
That one gives its ledger only if a leader of at least that term has accepted its log, and has committed as many entries as the ledger has. `--trust-disk` on the asking node lifts this.

**Test.** `TestALeaderThatKnowsNothingOfItsLostStateTakesNoneFromAnotherHistory`.

**Cost.** A node that is out of touch with the leader gives no ledger to one that is in touch. The request always had room for a term, and earlier programs ignore it, so nodes can be upgraded one at a time.

## What is left

While nobody leads, or while a damaged ledger is mended, any node still gives its ledger. And a ledger of another history passes if it ends within the leader's log and its node's log is accepted:
for a moment if the leader has a ledger, since they then compare heads, and for good if it has none. The log's entries name no head, and two histories can use the same indexes and terms.
Only heads in the log would settle it, which changes its format and was not tried. `TestALeaderWithNoStateTakesNoneFromAnotherHistoryThatFitsItsLog` is marked as expected to fail.
