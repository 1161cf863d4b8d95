# A donor held entries that nobody needed

**How it showed.** On a busy machine `TestOnlyVotersWriteEntriesAndTheyCompact` failed by chance. Its learner had fallen behind and taken a snapshot, and the voter then did not compact its log for 30 seconds.
A run of [CI on a busy host](ci-failed-on-a-busy-host.md) found this bug.

**Cause.** A node that has sent a snapshot keeps up to 512 MiB more of its log, so that the taker can go on from there. It did so for a fixed 30 seconds, even if the taker had long caught up.

**Fix.** During that time it asks the taker how far its log reaches, and compacts up to there.

**Test.** `TestADonorCompactsOnceTheTakerOfItsSnapshotHasCaughtUp`.

**Cost.** Five small questions a second, for 30 seconds after each snapshot. No message has changed.
