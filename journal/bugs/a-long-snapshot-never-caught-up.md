# A node that needed a long snapshot never caught up

**How it showed.** A node that was being sent a snapshot while others kept saving began it again and again, and never became ready.
A reviewer of the log found this bug at commit 17496af.

**Cause.** The leader holds 640 MB of log for a node that is being sent a snapshot, and only until 30 s after the transfer. If more was saved meanwhile, the snapshot was out of date, and the node began again, for ever.

**Fix.** During the snapshot the node follows the leader's feed into a temporary file (`internal/server/raftlog/spool.go`). It then applies those entries, while the file goes on growing, until it is within reach of the leader's log.

**Test.** The scenario `long-snapshot` of the simulation (`TestScenarios`).

**Cost.** Room on the node's disk for all that is saved during the snapshot.
