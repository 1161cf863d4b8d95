# Slow nodes drowned in handshakes after a pause

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of overload. Three slow nodes with 1,000 devices paused for 5 s, and answered nothing in the next 20 s.

**Cause.** A node ran all handshakes at once, also those that devices had given up. Devices gave up early, and dialled again within 250 ms.

**Fix.** The costly step takes turns on half of the cores, and is skipped if the peer has hung up (`wire/turns.go`). Turns alternate between the oldest and the newest waiter: strict order would serve
only peers that are about to give up, and the reverse would starve some. A device waits 4 s for a dial once three in a row were slow, and takes a slow handshake as a reason to be patient and to pause.
The 10 s after the pause now bring 3,600 answers and 1,050 connections, where they brought none and 6,000. The two halves were not measured apart.
After an outage of several nodes, a device can take a few seconds longer to find one that works.

**Test.** The scenario of this name, `TestHandshakesTakeTurnsFromBothEndsOfTheQueue` and `TestNoTurnIsSpentOnAPeerThatHasHungUp`.
