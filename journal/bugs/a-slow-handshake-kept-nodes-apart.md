# A slow handshake kept nodes apart, and a clogged link was kept

**How it showed.** A node whose handshakes each took over a second never reached the others. And a link whose socket took no more, just after a probe had been confirmed, waited for as long as TCP kept trying.
A [reviewer of the log's fixes](../reviews/reviewing-the-log.md) found these bugs.

**Cause.** Every dial had one second, and so had the opening of a feed. A link was watched only while a probe was unanswered, and no probe can follow a frame that blocks.

**Fix.** A handshake that runs out of time doubles the time for that peer's next dials and feeds, up to four seconds. A peer that cannot be reached still gets one second,
so a mended network is noticed as soon as before. A frame that the socket does not take in 20 seconds, besides the time for its bytes, ends its link.

**Tests.** `TestANodeRejoinsThoughEveryHandshakeIsSlow` and `TestALinkThatBlocksBetweenTwoProbesIsGivenUp`.

**Cost.** None. Looking up a name and connecting must still take less than a second.

## Two cases that this missed

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A learner that was 300 ms from the voters never became ready. | Its dials took under a second, so they got no more time. But a dial and the feed's first portion had that one second between them. | A feed has twice the time of a dial. | `TestALearnerFollowsALeaderThatIsFarAway` |
| With handshakes of over a second, a node with a damaged ledger could fetch no other. | That dial always had one second. | It has four. | `TestASnapshotIsFetchedThoughEveryHandshakeIsSlow` |

**Cost.** A feed that opens and then stays silent is given up a second later. A node with a damaged ledger waits three seconds longer for each node that is cut off.
