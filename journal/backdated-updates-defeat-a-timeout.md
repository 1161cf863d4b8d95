# Backdated updates defeat a timeout

Date: 2027-01-05. Status: open.

**How it shows.** Bob awaits a read that is never answered. Alice signs one seal after another, each dated an hour ago, and the servers show him those. His `--timeout` begins anew with each.
With no colleague's help, servers can do the same for as long as they have true history that he has not seen, one epoch at a time. Nothing false is accepted, and a signal ends the command.
A [reviewer of the fixes for time limits](reviewing-forks.md) suspected this bug, and a [reviewer of the fixes for commands](reviewing-doubts-about-commands.md) reproduced it.

**The cause.** A replayed epoch counts as progress if a user dated something in it before the wait began, and nothing limits how many do.

**Why it is not fixed.** A device cannot tell this from a colleague who really saved so much earlier: the bytes are the same. Any limit would therefore also end an honest replay that advances,
which was [the worse bug](timeouts-ended-work-that-advanced.md). Demanding a least rate would only make the servers send more, and the servers choose any head that could be set as the goal.

**What was tried.** Counting a replay as only apparent progress, which ends a command after 20 timeouts, makes the test below pass. But `TestTheReplayOfARecoveryIsProgress` then fails:
a recovery that replays for longer would be ended at every attempt, since it starts afresh each time. That was undone.
Having the servers commit to a head first, and prove each page to be part of it, would bound the wait only by what a colleague can sign in advance, and she can sign months' worth of timeouts in a minute.

**The test.** `TestBackdatedSealsCannotPutOffATimeoutForEver` in `device`, which is expected to fail. It watches the time from which `--timeout` runs, and starts no command.
