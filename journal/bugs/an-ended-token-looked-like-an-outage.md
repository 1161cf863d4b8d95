# An ended token looked like an outage

Date: 2027-01-09. Status: fixed.

Found by an independent test of jobs. A download whose token ended waited out its timeout, and blamed the servers. An upload, or a read on a mount, hung.

**Cause.** Nodes hang up on a caller whom they do not admit, and calls for blocks tried again for ever.

**Fix.** [The read that follows failed calls](a-long-read-never-learnt-of-new-nodes.md) gets the reason from the session, which wants it from up to three nodes. That error ends the calls.

**Tests.** `job-whose-token-ends-in-a-download-blames-the-servers`, `job-whose-token-ends-in-an-upload-is-told-so`.
