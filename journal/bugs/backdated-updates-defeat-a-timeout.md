# Backdated updates defeat a timeout

Date: 2027-01-05. Status: fixed.

**How it shows.** Bob awaits a read that is never answered. Alice signs one seal after another, each dated an hour ago, and the servers show him those. His `--timeout` begins anew with each.
With no colleague's help, servers can do the same for as long as they have true history that he has not seen, one epoch at a time. Nothing false is accepted, and a signal ends the command.
A [reviewer of the fixes for time limits](../reviews/reviewing-forks.md) suspected this bug, and a [reviewer of the fixes for commands](../reviews/reviewing-doubts-about-commands.md) reproduced it.

**The cause.** A replayed epoch counts as progress if a user dated something in it before the wait began, and nothing limits how many do.

**Why it stayed open.** A device cannot tell this from a colleague who really saved so much earlier: the bytes are the same. Any limit would therefore also end an honest replay that advances,
which was [the worse bug](timeouts-ended-work-that-advanced.md). Demanding a least rate would only make the servers send more, and the servers choose any head that could be set as the goal.

**What was tried.** Counting a replay as only apparent progress, which ends a command after 20 timeouts, makes the test below pass. But `TestTheReplayOfARecoveryIsProgress` then fails:
a recovery that replays for longer would be ended at every attempt, since it starts afresh each time. That was undone.
Having the servers commit to a head first, and prove each page to be part of it, would bound the wait only by what a colleague can sign in advance, and she can sign months' worth of timeouts in a minute.

**The fix.** What undid that attempt was that a recovery forgot its work. Now a successor whose time runs out while it advances is kept in the home, and the next attempt goes on with it.
So a replay can count as only apparent progress again. Any other command already kept what it had replayed.

A kept successor may be on a history that the servers have since left. If it fails in any way but by time, the same attempt starts afresh; if it does not advance, the next one does.
Its journal lacks the horizon that it has skipped to, which a device that accepts no vouches must judge, so the mark that keeps it holds that number.
The first version only sealed with a kept successor. That had nothing to seal, asked no server, and met the second restore too late to start afresh. It now reads first.

**The cost.** An honest replay of more than 20 timeouts, ten minutes by default, takes several runs of the command, or a longer `--timeout`.

**The tests.** `TestBackdatedSealsCannotPutOffATimeoutForEver` in `device` watches the time from which `--timeout` runs, and starts no command. In `client`, `TestARecoveryThatRunsOutOfTimeGoesOnWhereItStopped`
gives each attempt half of the bytes that a recovery takes, and `TestARecoveryStartsAfreshIfWhatItHadReplayedIsCutOffToo` restores the servers again in between.
