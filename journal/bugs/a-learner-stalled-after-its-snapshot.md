# A learner stalled after its snapshot

**How it showed.** In 3 of 1,000 simulated schedules, a learner of an idle cluster restored a snapshot and then never became ready. A developer found this while testing the survivors of lost voters.

**Cause.** The entries that came during the snapshot ended in one without items, and the leader then compacted its log up to just there. A node takes the leader's base only once its state on disk has reached that index,
and an entry without items never moves that state. Yet the node had applied the entry, so it asked for no other snapshot. Only further compaction would have ended that.

**Fix** (`internal/server/raftlog/machine.go`). A node fetches a snapshot unless the state that it will store reaches the base.

**Test.** `TestALearnerCatchesUpThoughItsSpoolEndsInAnEmptyEntry`.

**Cost.** In that rare case the node fetches a second snapshot.
