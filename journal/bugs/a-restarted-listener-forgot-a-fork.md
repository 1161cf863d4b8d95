# A restarted listener forgot a fork

Date: 2027-01-09. Status: fixed.

**Found by** a review of the limits that the manual states. Servers that stalled a listener until its next restart never had to prove the receipts of jobs that had ended.

**Cause.** A receipt became a floor, and so reached the disk, only after the servers had answered a fresh read.

**Fix.** A listener writes down what waits when it stops, and each second once it has waited for three. One that keeps up writes nothing. A kill still forgets the last four seconds, like [a lost datagram](an-unattended-job-can-be-discarded.md).

**Test.** `TestARestartedListenerRemembersWhatTheServersHaveNotProved`.
