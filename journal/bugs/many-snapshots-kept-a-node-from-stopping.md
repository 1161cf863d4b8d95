# Many snapshots kept a node from stopping or counting

**How it showed.** In an independent test of the limits, a node with 4,000 snapshots ignored SIGTERM for 18 to 48 s after a start, and `cluster lost` said "no answer".

**Cause.** For each snapshot, the node read every epoch since the checkpoint before it, to learn whether it had a copy. Nothing could stop that. A walk of their files then replayed those epochs again, and listed each changed directory whole. A count showed progress only for blocks.

**Fix.** Snapshots are taken in order. Each epoch is read once, each state is made from the last, and only what differs from the last is visited (`contents/states.go`). All of it is paced. A count shows each step of its walk, and of a pruning that it waits for.

**Tests.** `TestSnapshotsCostAWalkOnlyWhatChangedBetweenThem`, whose walk took 21,600 steps before, `TestTheSearchForCopiesOfSnapshotsCanBeStopped`, and the scenario `many-snapshots-keep-a-node-from-stopping-or-counting`.

**Cost.** A walk holds two states. A tree that moves between two snapshots is visited twice.
