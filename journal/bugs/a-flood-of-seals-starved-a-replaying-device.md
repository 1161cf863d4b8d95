# A flood of seals starved a device that replays everything

Date: 2027-01-05. Status: current.

**How it showed.** A user sent 4,600 seals a second. A device that accepts no vouches, on a link of 320 KiB a second, took 28 s for one save and did not finish the next in 45 s.
A reviewer of the defences against hostile users suspected this bug, and a [reviewer of earlier doubts](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** Seals counted towards [the ration](../rationing-the-history.md), but never waited for it, because a device cannot read or renew its locks without them.

**The fix.** While its user is over the ration, a device gets 50 seals a second, and may be a second ahead of that. Under the same flood the slow device finished 13 saves in a minute, the slowest in 12 s.

**The test.** `TestAFloodOfSealsWaitsForTheRation` in `front`.

**The cost.** While a user is over the ration, one of his devices that needs more seals than that waits for them, and so do its reads.
