# A mount of the past let commands overtake another mount's deferred changes

**How it showed.** Beside a mount with `--writeback`, one with `--at` and `--writeback` was run and unmounted. From then on, `O_EXCL` on the first and `put --exclusive`
on the same home could both win one name. A tester of the clients found it.

**Cause.** The two mounts share one client. The second put its own queue in the place of the first one's, and removed it when it ended.

**Fix.** A mount of the past has no queue, whatever its flags.

**Test.** `TestAMountOfThePastLeavesTheOrderOfItsClientsUpdatesAlone`.

**Cost.** None.
