# Timeouts ended work that was advancing

**How it showed.** `put` of a large file on a slow uplink said that the servers did not answer. So did `recover` on a device that accepts no vouches, at every attempt.
A reviewer of the commands found these bugs at commit 17496af.

**The cause.** `put` counted only the reading of its input as progress, and reads 32 MB ahead. A replay counted as none.
Behind those were two limits of 30 s: on a call for a block, and on the arrival of a request at a node. The largest block takes 34 s at 1 Mbit/s.

**The fix.** The client says when its work last advanced (`Client.LastProgress`), and `--timeout` runs from then. A stored block counts, and so does replayed history
that users signed before the wait began. Parts of a slow frame count too, but for 20 timeouts at most, since a node can trickle those for ever.
A client's call for a block lasts for as long as its connection carries slow frames, up to half an hour. A node lets a request take over 30 s while parts of it keep coming,
unless another request waits for its room.

**The tests.** The scenario `put-on-a-slow-link-reports-no-answer`; `TestTheReplayOfARecoveryIsProgress` and `TestAStoredBlockIsProgress` in `client`;
`TestOnlyHistoryFromBeforeAWaitIsProgress` in `device`; `TestOnlyVerifiedProgressPutsOffATimeoutWithoutEnd` in `cli`; `bulk/pool_test.go` and `wire/budget_test.go`.
The scenario `recover-times-out-while-it-advances` passed, and is gone: its verdict rested on a timeout of one second, and so on the machine's speed.

**The cost.** Servers that trickle can make a command wait 20 times its timeout. A command that runs in a mount's process counts the mount's progress as its own.
