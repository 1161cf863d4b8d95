# A slow dial spoke to a moved node's old address

**How it showed.** `TestAMovedNodeVotesOnlyOnceEnoughVotersKnowOfTheMove` failed once in a run of CI on a busy machine, with "the new process votes while the old one could".
With a pause of up to 40 ms put into a follower's dials, it failed so in 45 of 358 runs.

**Cause.** A node that learns that a peer has moved hangs up its links to that peer. A dial that was under way still reached the old address.
Its connection was then closed, but in the background, and the sender meanwhile picked at random between the hang-up and its queue.
So messages that were queued after the move could go to the old address, and the process there could take one for a voter's answer.

**Fix.** The sender looks for a hang-up after it has taken messages from the queue, and before it sends them.

**Cost.** None. A link that is hung up has always dropped its queue.

**Test.** `TestNothingIsSentOnALinkThatWasHungUpDuringItsDial`. The first test is unchanged, and with the same pause it passed 363 times in 363.
