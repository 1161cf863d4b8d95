# `recover` named no gap after its home had been restored

2027-01-10

**How it showed.** An independent test of the core put a home back from a backup, worked on, and then restored the servers. `recover` left out the saves that the home had forgotten, and did not say that its list might be short.

**The cause.** The record learned of gaps only from a crash and from an update with no answer.

**The fix.** It also records one when the device finds that another copy of the home has signed updates.

**The test.** The scenario `recover-names-no-gap-after-its-home-was-restored`.

**The cost.** One more record each time that two copies take turns.
