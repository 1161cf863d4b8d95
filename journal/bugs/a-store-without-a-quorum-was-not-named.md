# A store that had lost its quorum was not named, and free space was miscounted

An independent comparison with other programs' behaviour found both.

**The store.** MinIO answers every write with `SlowDownWrite` once it has lost too many drives. A node took that for a sign of life, so an upload ended with "no answer", and `cluster status` said that all was well.
A node now reports a store that has answered writes with nothing else for five seconds. The upload's own message is unchanged. The tests are `TestAStoreThatTakesNoWriteForSecondsIsNamed` and the scenario `a-store-that-has-lost-its-quorum-is-named`.

**Free space.** Linux counts it in `f_frsize`, and we multiplied by `f_bsize`, which on virtiofs is 256 times as much. That was read, and no such disk was at hand. `TestADiskCountsInFragmentsAndNotInTransfers` has the two numbers.

**Cost.** None.
