# Epochs that every node had lost stopped backups and new nodes

**How it showed.** Every ledger had a bad bit in the same old epochs, as after copying one disk. The present state was whole, but a new node got no ledger and every backup failed.
This was left open when [reviewers found that damaged ledgers were given up](every-node-gave-up-its-ledger.md).

**Cause.** A snapshot had to have every epoch. Without some, a ledger could not tell them from empty ones, and would have freed the blocks that they keep alive.

**Fix** (`internal/node/ledger/holes.go`). If no node gives a whole patch for some epochs, the sender asks every other node for whatever it can read of them. If one does not answer, there is no snapshot.
For each header or list of structures that nobody has, the snapshot gets a tombstone: an empty record in its place. It is copied and pruned like the epoch.

- **Nothing false is served.** An answer that needs a lost epoch fails with `ErrLost`, which is neither "expired" nor "not found". The states from the next checkpoint on are served as before.
- **No block is freed** while an epoch is kept whose structures are lost. Pruning goes on, so that ends once the epoch has expired and no snapshot is made from it.
- **A backup** has the files of every state that can be shown, and warns of lost epochs. If the backup that it replaces has those epochs, it keeps them.
- A ledger with tombstones gives no whole patch for them, so a third node's records are still found.

**Tests.** `TestALedgerIsMadeThoughAllHaveLostTheSameEpochs` was marked as open. It now also reads every state, and lets the hole expire. The other tests in `ledger/holes_test.go` cover the points above.
`TestANewNodeAndBackupsGetALedgerThoughAllHaveLostTheSameEpochs` runs real nodes. `TestNoPatchComesFromALedgerThatLacksTheRecords` demanded that an equally damaged ledger lead to no snapshot, which is this bug. It now demands that it give no whole patch.

**Cost.** Disks grow while nothing is freed, for up to a retention period. A backup reads the history once more. A request for a patch has one more flag, so earlier programs and this one give each other none.
An earlier program takes a tombstone for damage.

## What is left

Nothing but a backup brings the epochs back. Until they have expired, an audit cannot pass them, and neither can a device that must replay them because it has no vouches. An audit raises no alarm there, but only says that the servers did not answer (`TestAnAuditGetsPastEpochsThatAllHaveLost`, expected to fail). A device whose unanswered update is in one learns no result.

There is still no ledger in these cases:

- The sender's checkpoints or its index of removals are damaged too, or its ledger does not open. Those are made again by replaying from the horizon, which cannot get over a hole.
  `TestALedgerIsMadeThoughAllHaveLostEpochsAndPartOfAnIndex` shows it. Going on from a base after the hole was not tried.
- The newest epoch is among the lost ones, or one from before the horizon, or the header of one in which the policy may have changed.
- Another node is down, or has those epochs in a ledger that is behind and cannot catch up. It may have what the others lack. Start it, or else remove it.
