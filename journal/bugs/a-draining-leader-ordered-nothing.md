# A draining leader ordered nothing

Date: 2027-01-09. Status: fixed.

Found by a review of the code against the systems that it uses. If every other voter declined to lead, nothing was saved, though there was a quorum.

**Cause.** Raft takes no proposal during a transfer, and the next transfer began in the tick that ended the last.

**Fix.** A leader that is only draining leaves a gap between tries, which grows to eight election timeouts.

**Tests.** `TestADrainingLeaderSavesThoughNobodyTakesOver`.
