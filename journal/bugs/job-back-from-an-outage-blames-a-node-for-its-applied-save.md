# A job that came back never learned of its applied save

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of jobs. A job that was cut off until its save was cold was told that a node had given it a false counter.

**Cause.** The same as [that of `log`](log-of-a-jobs-file-in-cold-history-says-tampering.md). Pruning also kept only the last stamp of each slot, where it keeps all unanswered ones of a device.

**Fix.** Cold history finds a job's stamps, and `findOwedToJobs` keeps every structure whose result the slot's last signer had not heard.

**Test.** `TestPruningKeepsWhatAJobHasNotHeardOf`, `job-back-from-an-outage-blames-a-node-for-its-applied-save`.
