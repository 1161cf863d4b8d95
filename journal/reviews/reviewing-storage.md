# Reviewing the fixes for blocks, backups and full disks

Somebody who wrote none of them attacked the fixes for carried blocks, buckets, refills, backups, full disks, read errors, damaged blocks, slow uploads and tiny blocks.

## Found

| | |
| --- | --- |
| [`node remove` of nodes that were down lost files](../bugs/nodes-were-removed-with-the-only-copies.md) | fixed |
| [A sweep freed a file whose index was away](../bugs/a-sweep-freed-a-file-whose-index-was-away.md) | fixed |
| [Four calls took the reserve at no charge, and a user who never stopped took all of it](../bugs/the-reserve-was-eaten-around-the-allowance.md) | fixed |
| [Tiny blocks rode into a full index on updates that create nothing](../bugs/tiny-blocks-took-unbounded-memory.md) | fixed |
| [A restore wrote to its backup, and restored a lost ledger as an empty one](../bugs/a-restore-wrote-to-its-backup.md) | fixed |
| [`put -r` passed over a small lost file](../bugs/a-save-reused-a-damaged-block.md) | fixed |

## What held

When run: all 24 original reproductions, the six whose scripts were deleted among them. So did the campaign's three new `blocks-*` faults: three owners of eight out while the log is cut,
disks replaced as soon as each is ready, and growth from one node.

By reading only: the order of confirmations, syncs and checkpoints; the records in a bucket against a node that lags; the notice that protects a paused sweep; the comparison of a new backup with the old.

Two doubts about the reserve were reproduced later, and fixed: [turns lapsed at no charge](../bugs/turns-lapsed-at-no-charge-on-full-disks.md), and [the log's spare took the last of a disk](../bugs/the-logs-spare-took-the-last-of-a-disk.md).

Two more were reproduced and fixed [later](reviewing-the-nodes-again.md): a refill that excused a silent node, and a round of repair that passed over an unreadable pack.

Every suspicion about storage has since been run: see [the table](reviewing-the-nodes-again.md#doubts-and-suspicions).

## Changed tests

- The helper `keep` and `TestWhenS3IsDownSavesFailClearlyAndNothingIsLost` demand what they did before.
- The tests that replace the six scripts demand as much or more: two copies, three copies, an exact count of blocks. But most run on stores, not on nodes. The `blocks-*` faults
  drive the cases of lost blocks through real processes again, when the campaign is run with `--nodes 8`.
- The slow uploads in `TestSweepsFreeNothingThatIsNeededUnderFaults` had stopped racing with sweeps. They race again, but on a busy machine that seldom catches nodes which do not look below
  an update's roots. `TestAnUpdateIsVoidIfItsRootIsNewAndItsLeavesAreSwept` catches that without a race.
- `TestAnUnchangedTreeIsNotSent` has a larger budget, for the reason given with the fix of `put -r`.
