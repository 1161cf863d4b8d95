# A voter with another history was elected

Date: 2027-01-09. Status: fixed.

Found by a test that failed twice in 2,280 runs. After all voters restarted, the one with another history won the election, served and saved. The sound ones stopped.

**Cause.** A leader's audit was waived. An election compares only indexes and terms, which two histories share.

**Fix.** A leader that has not been compared since its survey is not ready, and gives no digest or fence, until a quorum has the same digest at its first entry. If a quorum differs, it stops.
A voter without a state abstains, and counts for the leader only if nobody who answers differs or may yet differ. With no quorum either way, the leader waits and says so.

I first withheld snapshots too, so that an empty voter could not be won over. That deadlocked in the simulation: the first entry may need that voter's acknowledgement.
So a voter gets one, and abstains until it is compared. If it restarts before the dispute is settled, it forgets that, and counts as agreeing.
The cost is a round trip and a tick after a restart of all voters, and that a quorum must have replayed its log.

**Tests.** `TestAVoterWithAnotherHistoryStopsIfItIsElected` and `TestALeaderWithAnotherHistoryDoesNotWinOverAnEmptyVoter` force that election.
