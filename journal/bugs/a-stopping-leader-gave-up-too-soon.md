# A stopping leader gave up too soon

**How it showed.** In seed 100514 of the log's simulation, one of three voters was down, and the disks had just become slow. The leader was told to stop, and did so before its successor was elected.
So it said no farewell, and after its restart the cluster waited for the third voter. Nothing was lost.
The log's simulation found this bug.

**Cause.** A leader waits for its successor as long as eight of its own syncs take. It worked that time out once, from a single sync that happened to be quick.

**Fix.** It waits longer if the syncs during the hand-over are slower. It counts sleeps of a millisecond, which can take twice that, so seeds 129011 and 140692 then showed a stop of 20 seconds. The wait now also ends after ten seconds of ticks.

**Test.** `TestAStoppingLeaderWaitsLongerIfItsDiskTurnsOutSlower` and `TestAStoppingLeaderDoesNotWaitTooLong` replay those seeds.

**Cost.** None: the longest wait is still about ten seconds.
