# Turns in a protected directory were a lottery

2027-01-05

**How it showed.** A writer 100 ms away never got a turn while a near one saved twenty times a second. Among 200 writers, one save waited for 1,185 others.
A hostile writer who kept asking for the longest turn shut out everybody else, and with 16 such directories made his own `revoke` time out.
Reviewers of accidents with honest servers and of the defences against hostile users found this bug at commit 17496af.

**The cause.** The turn went to whoever asked first with the chain's next length, and losing earned nothing. An amendment read each protected directory
in turn, and waited out the open turn in each.

**The fix.** A writer that has lost two races, or finds others waiting, joins a queue in the registry. While anybody is in it, only the first can get the turn, so the chain
stands still while that writer rehearses. A place lapses after 4,096 epochs unless it is renewed, and the first cannot renew while the turn is free. A writer whose update is
refused leaves. Readers do not look at the queue, so what they check is unchanged. An amendment reads all tips at once and waits for no turn, since apply refuses a stale anchor.

With 200 writers on one busy machine, 1,199 saves now took 6 signed structures each in place of 88, and the slowest 4 s in place of 63.

**The tests.** `TestTurnsGoInTheOrderOfTheQueue` and `TestTheFirstInTheQueueCannotKeepItsPlaceForEver` in `internal/core/state`;
`TestWritersOfAProtectedDirectoryTakeTurns` and `TestARevocationWaitsForNoWritersTurn` in `client`.

**The cost.** The protocol has two new kinds of announcement and a new record, which older programs refuse. A contended save takes one more structure.
A writer that crashes in the queue holds up the other writers for up to eight seconds. A hostile writer can do that before each of his turns, and so delay each save there by about 16 seconds for each of his devices.
