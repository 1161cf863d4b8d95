# Reviewing the nodes' storage and start-up again

Date: 2027-01-05. Status: current.

Someone who wrote none of them attacked the fixes that had had no second reader, tried the doubts that earlier reviews had left, and followed the runbooks with scripts.

## Fixes that had had no second reader

| fix | verdict |
| --- | --- |
| `Ledger.ServedContents` | Held. In random histories with snapshots, pruning and restarts it lists exactly the files of the served states: `TestTheServedContentsAreTheFilesOfTheServedStates`. |
| [Introductions](../bugs/a-revoked-key-could-introduce-a-node.md) | Held, in one run by hand: a founder with an old folder caught up, though the only node that could introduce itself did not lead. A crash between its two writes of `membership` leaves the case of a founder that is cut off, by reading. |
| [The expiry of block checks](../bugs/an-old-check-passed-for-lost-blocks.md) | Held, by reading. Only a failure depends on which blocks a request brings, and that harms only its own writer. |
| [The collector's wait](../bugs/a-restarted-node-collected-garbage-too-early.md) | Held, by reading. It only puts off the first round, which frees no blocks. |
| [The order of the cache's files](../bugs/the-cache-dropped-newer-blocks-first.md) | Held, by reading. One goroutine writes the files and dates them, and a wrong order costs only a download. |

By reading, a node could close its ledger under a backup that it was still sending. It now ends that backup first. `TestAClosingNodeEndsARunningBackupFirst` shows it.

## Doubts and suspicions

| doubt | verdict |
| --- | --- |
| A refill excuses one silent node. | [Reproduced, and fixed](../bugs/an-emptied-disk-was-ready-too-soon.md) for an emptied disk. |
| A round of repair passes over an unreadable pack. | [Reproduced, and fixed.](../bugs/an-unreadable-pack-counted-as-handed-over.md) |
| A long check of blocks delays renewals. | [Reproduced, and fixed](../bugs/a-long-check-cost-a-holder-its-lock.md) for locks. |
| A flood stalls devices on fast links through their spot checks. | [Reproduced with a bulk load, and fixed.](../bugs/a-bulk-load-stalled-on-its-spot-checks.md) Refuted for a flood since that fix, in one run by hand: in 100 s of one user's heaviest updates on three busy nodes, two devices of another user made 4,000 spot checks and never stalled. |
| Three nodes that are added at once lose small files, and so does a stand-in after a power cut. | [Both reproduced, and fixed.](../bugs/small-files-lost-with-their-owners.md) The second is `TestStandInsThatLosePowerWriteTheirBlocksAgain`, which fails with that fix taken out. |
| A long snapshot never catches up. | [Reproduced earlier, and fixed.](../bugs/a-long-snapshot-never-caught-up.md) |
| A paused sweeper deletes a live block in S3, and a single node with an empty disk sweeps the bucket. | Reproduced earlier, and fixed: `TestAPausedSweepSparesABlockThatWasUsedMeanwhile`, and [the bucket's records](../bugs/a-bucket-swept-by-another-history.md). |
| A founder with a damaged ledger does not start, and donors give up their ledgers in turn. | [Reproduced earlier, and fixed.](../bugs/every-node-gave-up-its-ledger.md) Nothing scrubs a ledger. |
| A restore writes to its backup, so that several nodes cannot restore at once. | [Reproduced earlier, and fixed.](../bugs/a-restore-wrote-to-its-backup.md) |
| A node's folder that runs twice votes twice, and nodes do not compare their geneses. | [Reproduced earlier, and fixed](../bugs/a-node-voted-as-another.md), the second with `node-with-another-genesis-spoils-the-history`. |
| A failed sync of the log leaves a hole. | [Reproduced earlier, and fixed.](../bugs/damage-to-old-records-lost-new-ones.md) |
| `node remove` of nodes that are down loses blocks. | [Reproduced earlier, and fixed.](../bugs/nodes-were-removed-with-the-only-copies.md) |
| A device that knows only removed nodes gets no answer, and no page says what to do. | [Reproduced, and fixed](../bugs/a-wiped-node-lost-its-peers.md): a new invitation brings the new nodes (`new-invitation-brings-no-new-servers`), and [people.md](../../docs/people.md) says so. |
| A link of the log that is cut while a send blocks waits for TCP's own retries. | [Reproduced, and fixed.](../bugs/a-slow-handshake-kept-nodes-apart.md) |

## The runbooks

Five scenarios, `runbook-*`, follow those of [operating.md](../../docs/operating.md) that no script did. Tampering is followed by the tests of `resume` and `recover` in `cmd/forkguard`,
and a failing collection by `TestASweepSparesAFileWhoseIndexCannotBeRead`. No script reads a client's metrics or log for ForkguardSavesStuck or ForkguardBadAnswers: they follow only the remedies.

Two runbooks lacked a step, and now have it.

- **A full disk stayed full** after its files were removed and the retention was shortened, in one run of two. The horizon moves only up to somebody's later work, and a node keeps all since its last
  checkpoint before the horizon. So on an idle cluster the last few seconds of removals free nothing until one more command is given.
- **A node that moves to a new port** needs its `listen` changed.

The campaign has the three faults `blocks-*`, each of which ends with a restart of all nodes and a `check` from a new device.

## A second reading of those fixes

Someone else then attacked the fixes above, the patching of snapshots, and the refusal of an interrupted restore. These were found, and fixed:

- [A restore that was killed in its first step](../bugs/an-interrupted-restore-served-an-empty-history.md) left a folder from which a node started.
- [The log's spare file took the last of a disk.](../bugs/the-logs-spare-took-the-last-of-a-disk.md)
- [On full disks, turns lapsed at no charge.](../bugs/turns-lapsed-at-no-charge-on-full-disks.md)
- [A dead process's lock lasted while its device went on saving.](../bugs/a-dead-holders-lock-outlasted-it.md)

**Held, when run.**

- Of 400 ledgers with one bad bit at a random place, half of them pruned, 131 gave a patched snapshot, and each had every record of the whole one. The others gave an error, most for damage to a node's own records.
- Of five nodes, two that were emptied at once became ready. One that was emptied while another was dead became ready after `node remove --force`. A new node did so while another was down.
- The five `runbook-*` scenarios passed on one core of a busy machine, in at most 22 s each.
- The tests of the refill, the unreadable pack, the lock and the witnesses fail with their fixes taken out.

**Held, by reading only.** Only a member can ask for a patch, and each wait for one is bounded. A check gives a hostile holder no more than renewing would, a dead node's word lasts one term, and the state alone
decides who holds a lock. The witnesses are bounded in bytes and age, and come from the walk that applied the epoch. With S3, a pack that stays unreadable fails the round too; one that fails only once [did not, and now does](../bugs/an-unreadable-pack-counted-as-handed-over.md). A device's order of nodes reaches them all.

**Fixed later.** [Damage to every node's own checkpoints.](../bugs/every-node-gave-up-its-ledger.md#damage-to-a-nodes-own-checkpoints)

**Changed tests.** Those in `blocks`, `collect`, `inproc` and `damage_test.go`, and `wiped-founder-never-rejoins`, demand what they did before.
The new `TestANodeThatIsDownWheneverARoundIsDueFreesBlocks` still fails if a node forgets when its last round was.

## A third reading

| fix or test | verdict |
| --- | --- |
| [The backup's retry](../bugs/a-backup-gave-up-during-an-election.md) | Broken by a donor that dies halfway, and fixed. |
| [A cut-off node and uploads](../bugs/a-cut-off-node-held-up-large-saves.md) | Held, by reading. Such a node still calls a block unsound, but that only has it sent again. The cost on slow links stands. |
| The wait in `TestARoundThatCannotListAPackRefillsNobody` | Stricter than before, when two empty requests could pass for equal. The test passed 20 runs. It failed 20 of 20 with its fix taken out, and again with only the refusal of the request taken out. |
| A refill that took minutes | [Reproduced, and fixed.](../bugs/a-replaying-node-barely-gained-on-the-log.md) |

The order of confirmations, syncs, compactions and checkpoints was read once more for a way to lose a block. None was found.

## Attacking the rebuilt ledgers and the recorded terms

| finding | state |
| --- | --- |
| [Damaged nodes took ledgers that their logs had left behind](../bugs/a-damaged-node-took-an-older-ledger.md), and the cluster lost saves for good. | fixed |
| [A rebuilt ledger could not be patched in its turn.](../bugs/a-rebuilt-ledger-could-not-be-patched.md) | fixed |
| [A salvage restarted a node that was well again.](../bugs/a-salvage-restarted-a-healthy-node.md) | fixed |
| [A malformed base crashed its receiver.](../bugs/a-malformed-base-crashed-its-receiver.md) | fixed |

**Held, when run.**

- In 180 random histories with snapshots, expiry and interrupted pruning, 679 ledgers were made from remains, most of which had a bad bit. Each kept every retained state and its blocks, also after the next pruning.
  The other attempts gave an error. Since the second fix that is about one in four, mostly for epochs from before the horizon.
- Folders written by commits 17496af and 871394b are read, with their snapshots. They pass an audit, and fill an emptied node.
- The tests of the recorded term, the late answer, the delayed compaction, both holes in the survivor's check, the seals, the backup's retry and the unlisted pack fail with their fixes taken out.

**Seed 734 is no loss of safety.** The survivor counts the entries that remove the lost voters as committed before it has written them, and they hold no items.
Another node gets entries from a voter only once that leads, and its vote for itself is synced after them. So if a loss of power takes them, no node has them.
`TestASurvivorThatForgetsItsWriteOffLosesNothing` cuts the power at that moment, and lets the checks forget those entries only if no process and no disk has one. It passed 1,000 seeds, and the first test passed 2,000 on the same terms.

**Held, by reading only.** A crash during a salvage leaves the ledger that was set aside, and the next start begins again. The early vouches are still checked before they count.
A ledger from a backup needs no term, since every log starts there. One from an earlier program has a term once it has applied an entry.

**Left.** A survivor without a ledger still takes one of another history. A salvage that runs beside a snapshot needs room for a third ledger, and nothing ever deletes `ledger.damaged`.
A [later reading](reviewing-the-reviewers-fixes.md#damaged-ledgers-and-failed-writes) took up the first and the last of these.

**Changed tests.** The simulation's Machine now has the term in its state, which makes the check for two orders stricter. Its forks and failing restores are used only by the new tests.
The two tests that are no longer marked keep their seeds and limits, and now fail on any broken rule. The tests of the reserve and of the membership file only demand more.
