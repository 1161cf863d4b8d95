# The Raft log is in plain files, not in Pebble

Each read and save waits for one sync of the log on a quorum, so that sync is the floor of every wait.
Five writers on one disk of a shared 32-core machine, 5,000 synced writes each, two runs, in ms:

| entry | store | median | p99 |
| --- | --- | --- | --- |
| 500 B | Pebble | 0.34-0.35 | 0.64-0.66 |
| 500 B | files zeroed beforehand | 0.23-0.25 | 0.47-0.51 |
| 20 KB | Pebble | 0.50 | 2.0-2.3 |
| 20 KB | files zeroed beforehand | 0.27-0.28 | 0.97-0.99 |

The comparison is `BenchmarkSyncedWrite` in commit 784a979. It times the stores alone: the log as a whole
was never built on Pebble.

The files (`internal/server/raftlog/wal`) won, and give two more things that we need. A write that fails can
simply be tried again, so a full disk is a delay. And each record says whether all before it had been synced,
which tells damage from a torn write.

The price: nothing is read back after the start, so the log that is kept (128 MiB on a voter, an eighth of
that on a learner, more while a snapshot is being sent) is also in memory. Zeroing doubles the bytes written.
