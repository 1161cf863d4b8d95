# A copy of a home that only read starved its twin

**How it showed.** One copy of a home read twenty times a second. Its twin, 100 ms away, could neither save nor read, and lost its lock.
A reviewer of accidents with honest servers found this bug at commit 17496af.

**The cause.** Each read is sealed, and a seal uses up the counter that the copies share. But only a copy that had saved an update would yield, and yielding held back no seal.

**The fix.** An acknowledged seal also obliges a copy to yield, unless an update of its own is waiting. While it yields it signs no seal, except one that is due by the clock,
one that a note needs, and renewals.

**The test.** `TestACopyThatOnlyReadsYieldsToItsTwin` in `device`.

**The cost.** While its twin is at work, a copy's reads can take up to 1.75 s longer.
