# A false epoch could take all of a client's memory

**How it showed.** A reviewer had a client replay an epoch of 160 KB, which took 150 MB. A message holds up to 32 MB.

**The cause.** A replay judges signatures after it has applied the structures. So the servers alone could have it apply any number of costly ones.

**The fix.** A replay stops, with a bad proof, once an epoch has cost twice what honest nodes allow before its last structure.

**The test.** `TestReplayStopsAnEpochThatNoHonestNodeWouldMake` in `verify`. The fix costs nothing.
