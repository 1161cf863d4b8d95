# A learner's save was slow after a snapshot

**How it showed.** In seeds 177919 and 682623 of the [log's simulation](../simulating-the-log.md), the nodes keep only 500 bytes of their logs.
A learner restored a snapshot, and its next save was not applied within the scenario's limit of 200 ms. No rule of safety was broken.
The log's simulation found this bug.

**Cause.** The learner should not have needed that snapshot. The leader applied an entry and compacted it away in the moment before the learner's feed had its turn to send it.
That ended the feed. Until it had a new one the learner knew no leader, and dropped the save, which the simulation proposes again only after 300 ms.
A real node keeps 128 MiB, so there it would take that much between two turns of a feed.

**Fix.** Compaction spares what a feed has yet to send, if that feed is at most 64 entries behind (`fedUpTo`).

**Tests.** `TestALearnerSavesQuicklyJustAfterItHasRestoredASnapshot` replays both seeds. Their meaning will change with the code, so `TestAFeedThatKeepsUpIsNotOvertakenByCompaction` compacts at that very moment.

**Cost.** A voter may hold up to 64 entries more, within the old bound on its memory.

With this fix, at commit 212fca7, all of the seeds 0 to 999,999 pass.
