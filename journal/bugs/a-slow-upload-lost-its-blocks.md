# A slow upload lost its first blocks

**How it showed.** A save that took longer than a round of garbage collection was reported as not saved, however often it was tried. With a retention of one second
that made `TestContentsLastAsLongAsTheirLastName` fail on a busy machine.
A test that failed now and then first showed this bug, and a reviewer of accidents with honest servers reproduced it at commit 17496af.

**Cause.** No file refers to the blocks of an upload until its update is applied. Nodes freed those that had not been used for a round.

**Fix.** While an upload is open, its client asks for all its blocks five times in each round, which counts as a use (`client/keepalive.go`). That includes the blocks which an edit keeps from
the old version. `WriteFile` goes on until its update is answered. An upload that has ended and is never applied is freed as before.

**Test.** `TestAnOpenUploadKeepsItsBlocks`. The slow uploads of `TestSweepsFreeNothingThatIsNeededUnderFaults` no longer raced with a sweep after this fix.
They now end, wait as long as before, and send their root again, which leaves old leaves under a new root as it used to.

**Cost.** An open upload takes 32 bytes of memory for each block. With the default retention, it first asks again after nearly five hours.
