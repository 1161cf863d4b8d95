# The campaign could no longer kill a client at its seal

**How it showed.** The whole campaign failed at 871394b with `client-killed-sealing never struck`: 8 tries, and no kill. After such a failure it skips its attacks too.
The fault campaign found this bug.

**The cause.** The test was out of date. Its victim set a trap on its socket and closed the client, which used to send a seal then.
Every operation is now sealed before it returns, so there was nothing left to send.

**The fix.** The victim makes one more save, with its seal put off as `settings seal auto` does, before it sets the trap. It dies when that seal has left, as before.
The checker and its limits are unchanged.

**The test.** `forkguard dev campaign --attacks 0 --rollbacks 0 --crowd 0 --only client-killed-sealing --faults 12` now strikes 12 times in 12.

**The cost.** None.

**A second reading.** That kept the old case, but no victim died at the seal that the default setting sends, before its caller has heard of the save.
The fault now kills one victim there and a second at a seal that was put off, and counts as struck only if both died. The command above struck 12 times in 12 again, with no failure.
