# One slow clock let an expired token write

Date: 2027-01-09. Status: open while a node is down.

**Found by** an independent test of the operator's tools. With one node of three an hour slow, a job saved after its token's time was up.

**Cause.** Each node went by its own clock, and a refused job tries the next node. So the slowest decided, until enough users had moved the state's calendar.

**Fix.** Nodes tell each other their dates with their waits. Each goes by the date that a majority has reached, if that is later than its own. One fast clock still ends no token elsewhere. Without a majority of right clocks in touch, the slow node goes by its own. It cannot tell that from one fast clock beside its own right one.

**Test.** `TestANodeWithASlowClockEndsATokenWithTheOthers`, and `TestASlowClockProlongsNoTokenWhileANodeIsDown`, which is expected to fail.
