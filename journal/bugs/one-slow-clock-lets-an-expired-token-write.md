# One slow clock let an expired token write

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the operator's tools. With one node of three an hour slow, a job saved after its token's time was up.

**Cause.** Each node went by its own clock, and a refused job tries the next node. So the slowest decided, until enough users had moved the state's calendar.

**A first fix** had nodes tell each other their dates, and go by the one that a majority had reached. A silent node's date stood still, so with one node down the slow clock decided again.

**Fix.** A silent node keeps the lag that it had when it was last heard. Each node goes by the date that half of the nodes which it has heard have reached, if that is later than its own.
So a clock that was wrong before a node fell silent is still outvoted, whether it is slow or fast, and even on a node that is cut off.

**Cost.** Where two clocks disagree and no third can decide, the later one wins. A fast clock then ends tokens early, with an error: in a cluster of two,
or if it jumps, or its peer restarts, while the third node is down. A node that has heard nobody since it started has only its own clock, and can order no read or save.

**Tests.** `TestANodeOfThreeFindsTheDateBesideOneWrongClock`, `TestANodeWithASlowClockEndsATokenWithTheOthers` and `TestASlowClockProlongsNoTokenWhileANodeIsDown`.
The last moves a clock by two hours in no time, so like its twin it now waits until the nodes have swapped dates. Without the fix it waited in vain.
