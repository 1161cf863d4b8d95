# Two bad bits and a replaced disk left no node with a ledger

**How it showed.** Two nodes each had a bad bit in a part of the ledger that nothing read. The third asked each for a snapshot. Each met its bit, and set its whole ledger aside.
A last node did the same after one read had failed with `EIO`. And the founder of a cluster that had grown exited over a damaged ledger, as if it were alone.
Reviewers of disks and buckets and of the servers' storage found this bug at commit 17496af.

**Cause.** A node gave up its ledger before it had another, took an I/O error for damage, and counted the nodes of the genesis, removed ones included.

**Fix** (`internal/server/node/damage.go`). A node that meets damage first fetches a whole ledger from another node, and only then replaces its own. If none comes, it opens its own again, which checks the present state against its hashes.
It then serves, reports the damage, compacts nothing, and asks again every minute. Only a ledger that cannot be opened is set aside, and only if there is another node that has not been removed.
An I/O error at the start ends the process, and changes nothing.

That still left a new node without a ledger, and the cluster without backups. So a damaged node now patches the snapshots that it gives (`ledger/patch.go`).
It reads a clone of its database up to the damage from both sides, and asks the other nodes for the keys between. The records of the history are the same on all nodes.
A node gives them only if it has that history and has pruned none that are needed, and it leaves out the newer ones. The damaged nodes then mend themselves from such snapshots.

**Tests.** `TestTwoDamagedLedgersAndANewDiskLoseNothing`, `TestAWholeLedgerIsMadeFromDamagedOnes`, `TestAPatchedSnapshotIsTheOneFromBeforeTheDamage`,
`TestNoPatchComesFromALedgerThatLacksTheRecords`, `last-node-throws-its-ledger-aside.sh` and `founder-with-damaged-ledger-will-not-start.sh`.
The first replaces a script that chose its tables by name and size. That script sometimes hit the present state, and needed a minute to outgrow the log.

**Cost.** A node with a sector that stays unreadable no longer mends itself: its `data/` must be emptied. Nodes have one more service, `forkguard1/patch`, and a clone needs room for up to 64 MB.

## Damage to a node's own checkpoints

Each node makes its checkpoints and their layers at its own times, so no other could patch those. If every ledger was damaged there, a new node got none and backups failed.
If the damage was in the present state, no ledger opened again, and the cluster had none at all.

**Fix.** All nodes can show the same *bases*: the states at the snapshots before the horizon, and at the horizon. A ledger with such damage adds those to its snapshot (`ledger/bases.go`).
It names their directories by hash, so it can take from other nodes those that it cannot read. The receiver drops the old checkpoints, and makes new ones by replaying the epochs from the horizon on (`ledger/rebuild.go`).
It checks each directory and each epoch against the history's hashes. That also makes the index of removals again, even if all nodes have lost the same part of it.

A node whose ledger does not open, and whose log has lost its start, does the same with the ledger that it has set aside (`salvage.go`). It gives patches from that ledger too.

**Tests.** `TestDamageToOldDirectoriesIsPatched`, `TestAnOldStateIsPutTogetherFromDamagedLedgers`, `TestARebuiltLedgerKeepsWhatIsRetained`, `TestARebuiltLedgerProvesEveryOldState`
and `TestLedgersThatDoNotOpenAreMadeWholeFromEachOther`. The first was marked as open. It now gets no help from a whole ledger, and also reads the ledger that arrives.

**Cost.** The receiver of such a snapshot replays all of the retained history, and holds a second tree in memory meanwhile. That has not been timed on a large ledger.
The snapshot has two new kinds of record, which an earlier program would keep and not use: it would find the ledger damaged. The format on disk is the same.

## What is left

An epoch's structures and header are in no other record. If every node has lost the same ones, only a backup has them. A ledger that went on without them would not know which blocks those epochs keep alive,
and would free them, so none is made. `TestALedgerIsMadeThoughAllHaveLostTheSameEpochs` shows it.
No fix can bring those epochs back: the other records have only their hashes. A ledger that carries a known hole [was tried and undone](epochs-that-all-had-lost-stopped-backups.md), as it gave up epochs that could still be read.
Two ledgers whose bad blocks alternate [can now help each other](ledgers-with-different-bad-blocks-gave-no-snapshot.md).
Nor is a ledger made without a directory of a base that no node can reach, because each has lost it or one above it.

Some small records are not patched either: the amendments, the limits, the newest epoch and its hashes, and the epochs that are kept from before the horizon. One node that has those whole is enough.
In a trial by hand, two copies of a small pruned ledger each got one bad bit, in tables that were drawn so as to favour the small ones. The first gave a whole ledger in 24 cases of 60, and an error in the others. None gave a wrong one.
Nothing looks for damage beforehand, and a node that is alone still needs its backup.
