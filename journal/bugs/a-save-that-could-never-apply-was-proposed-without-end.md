# A save that could never apply was proposed without end

Date: 2027-01-05. Status: current.

**How it showed.** Mallory stopped reading her session, and sent a save that followed a made-up structure. The node proposed it again and again, which made 179 epochs in a second that no ration counted.
A reviewer of the defences against hostile users suspected this bug, and a [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** A node takes a save that an epoch left out for one that was lost. It ended such a session only after its next reply, which was never sent.

**The fix.** Once a session's next save follows a structure that has lost its counter, none of its saves is proposed any more. It still gets its reply, so an honest copy of a home learns what happened.

**The test.** `TestASaveThatCanNeverApplyIsNotProposedWithoutEnd` in `lab/abuse`.

**The cost.** One more look at the device's record when a save is admitted or counted while another is pending.
