# A fresh view had expired

Date: 2027-01-10. Status: fixed.

**Found by** an independent search for why `TestScratchContentsGoAndAllOthersStay` had once failed. With a retention of 16 s, a view expired long before it was that old, though no file had changed.

**Cause.** A state's period was counted from when somebody had accepted a later epoch. But a read is answered at its receipt's base, and seals make epochs without raising that.
So a state that was "replaced" long ago could still be given out as the present.

**Fix.** The horizon does not pass the base of the last epoch that most nodes find old. Every read since then had that base or a later one. No change to a file is kept longer for it, since a save raises the base.
Raising the base by a timer would also have worked, but makes some reads wait for vouches, and is right only while the timer keeps up.

That test had a fault of its own: it reads a view for longer than the period, and counted on nobody's having dated a later epoch. It now saves once more first.

**Test.** `TestAStateThatWasLatelyGivenOutAsThePresentDoesNotExpire`.
