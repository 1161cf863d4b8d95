# One fast clock ends tokens while a node is down

Date: 2027-01-09. Status: a limit. The refusal says that the clocks disagree, and ends once they are right.

**Found by** an independent test of the core. One node of three was down, and another's clock then jumped a day ahead. Both nodes told every job that its token had expired, with an hour to go.

**Cause.** In `peerDates.agreed`, a silent node keeps its lag behind the latest clock, and so follows one that jumps. That [was chosen](one-slow-clock-lets-an-expired-token-write.md) so that a node whose clocks stood still prolongs no token.

**Tried and undone.** A silent node counted by its last date, plus the time since. The new test passed. But `TestASlowClockProlongsNoTokenWhileANodeIsDown`, given a second for the nodes to hear each other, waited 40 s in vain for its refusal.
Both tests stop one node and put another two hours ahead, and they ask for opposite answers. The third node cannot tell whether its own clocks stood still or its peer's jumped.
A token that ends early gives an error, and one that is prolonged gives none, so the rule stays.

**Test.** `TestAFastClockIsNamedAndEndsNoTokenForGoodWhileANodeIsDown`.
