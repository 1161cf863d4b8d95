# A node could not start on a full disk

Date: 2027-01-09. Status: fixed.

**Found by** CI, where `node-without-room-for-two-ledgers-never-catches-up` failed now and then, and by a review of the set-up that was added to avoid that. A node with 50 MB free ended at its start, and `cluster status` said only "down".

**Cause.** Pebble writes the tail of its log, up to 64 MB, into tables as it opens. Writes waited for room only once the ledger was open.

**Fix.** They now wait at a node's start too. Meanwhile it answers `cluster status` with the reason, and nothing else. A signal ends it with the old message. Flushing at each stop would not help after a crash.

**Test.** `node-that-starts-on-a-full-disk-waits-for-room`, which was seen to fail without the fix. The first scenario again starts its node with a tail and 50 MB.
