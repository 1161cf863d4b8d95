# One failed sync of a pack stopped a node for good

**How it showed.** After one error from `fdatasync`, every later checkpoint failed, though the disk was well. Some 400,000 changes later the node stopped applying, and still said that it was ready.
Reviewers of the servers' storage and of the log found this bug at commit 17496af.

**Cause.** A pack rightly believes no sync after one that failed, since Linux may have dropped the data. But each checkpoint asked that pack again, and nothing wrote its blocks elsewhere.

**Fix.** The blocks that came through the log now stay in memory until a sync has worked. A pack that fails is reported once and given up, and the next checkpoint writes those blocks to a new one.
Uploads that were in the failed part had been refused already, and repair brings any copies that the node lacks. A node that has to stop applying because its checkpoints keep failing
now sends its clients elsewhere, fails `/readyz` and gives the error in `cluster status`, whatever the error is.

**Tests.** `TestKeptBlocksAreWrittenAgainAfterAFailedSync`, and the scenarios `one-failed-sync-stops-a-node-for-good` and `one-failed-fsync-wedges-a-node`.

**Cost.** A node holds about two seconds of its small blocks in memory.
