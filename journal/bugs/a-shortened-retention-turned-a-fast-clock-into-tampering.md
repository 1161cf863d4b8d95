# A shortened retention turned a fast clock into tampering

Date: 2027-01-05. Status: current.

**How it showed.** By reading, and then in a test. A device worked with a clock that was a day fast, under a retention of a month. Once the retention was a day, it refused a true horizon and blamed the servers.
A reviewer of accidents with honest servers suspected this bug, and a [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** It noted only whether its clock was ahead by enough to matter under the retention of that time.

**The fix.** It notes by how much, from a minute up, and judges that by the retention of the horizon. The error then names the clock.

**The tests.** `TestAFastClockStillExplainsARefusalOnceTheRetentionIsShortened` in `device`, and `TestASightingThatAnEarlierLayoutFlaggedIsStillDisputed` in `verify`.

**The cost.** The home's record of its own dates has a number where it had a flag. Old records are read, but an older program cannot read one with such a number.
