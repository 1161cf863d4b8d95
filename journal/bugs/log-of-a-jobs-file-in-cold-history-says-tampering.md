# `log` of a job's file said TAMPERING once its save was cold

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. Five minutes after a job's save, `log` and `purge` of that file exited with 4 on honest nodes.

**Cause.** `coldEpochOf` looked for a stamp's epoch in the undo log of the vector, which counts no job. The node left the epoch out of its trace, and the client rightly refused that.

**Fix.** A job's counter is in its slot's record of the registry, whose undo log cold history has always held. `counterKey` picks the one or the other, so stored history needs no change.

**Test.** `log-of-a-jobs-file-in-cold-history-says-tampering`.
