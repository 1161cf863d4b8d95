# Naming each cluster, and rebuilding one by a plan

**The problem.** Nodes named only the file system to each other. Every restore began at term 1, index 1, and `--lost` and `--trust-disk` rewrote a log in place.
So two histories could have one name, and a node had to guess which was right. Over a dozen entries of this journal each added a guess: compare states, keep the last head in a file,
take only a ledger that extends one's own, ask the furthest peer about the others. Two tests were still expected to fail. Two more cases showed with three real nodes, of which two were restored:
the third was elected and nothing was committed, or the two that were right were told to move their data aside.

**The design.** Every break in the log makes a cluster with a new id, which is in the handshake, in `data/cluster` and in `membership`. `node rebuild` (`internal/server/rebuild`) is the only way past a lost quorum.
It stops the logs of the nodes that the operator names, takes the furthest ledger and the best log that goes on from it, and gives every node the same seeded log. Outside that, a ledger comes only from a leader.

## What was decided, and what else was tried

| question | chosen | not chosen |
| --- | --- | --- |
| Whom does the operator name? | The nodes that are left. The command fails if one is silent, or if another runs. | The lost ones, as `--lost` did: a node that was away does not know whom it should miss. |
| Online, or by files? | The nodes run, and the command asks them. It is one command on one machine. | Collect, plan and apply on stopped nodes: three steps on up to forty machines. |
| What is kept? | The ledger, and all of the best log beyond it, whether or not anybody knows that to be committed. | The ledger's head alone. A save is confirmed once a quorum has synced it, and no disk need say so. In the simulation that loses a save at the second seed. |
| Who votes at first? | Up to five of the named nodes, on identical logs. | The source alone, with the rest promoted later. It is simpler, but new saves would be on one disk for as long as the others catch up. |
| What is a restore's id? | A hash of the backup's head, hashed again for each such id that the node has seen working. | A random one. `node restore` runs on each node by itself, and they must agree. A single node does take a random one, and so does `rebuild --backup`. |
| Who is left behind? | A node whose id is among the former ones of a cluster that has had a leader. | A counter or a date. One node restored by mistake would then stop the live cluster. |

The source gets the plan first. If another node went first and the command were cut short, the only copy of the log's end could be in a new cluster that lacks the ledger before it.

## Wrong guesses

- **"A node with no ledger never stands for election"** deadlocks on one bad disk. If that node has the longest log, the others are below the survey's floor, and it refuses them its vote.
  So it stands only when a voter with a ledger has a shorter log. It then confirms no ledger, hands over as soon as that one has caught up, and resigns after eight seconds if nobody has. Seed 415 showed the deadlock.
- **"A node without a vote need not offer its base any more."** One schedule in 6,000 then stuck: the voters held the entry, and only needed to hear that it was committed. The offer is back, but brings no state.
- **The longest history is not always the one to keep.** A survivor with no ledger is a prefix of anything, so the first version kept a history that a restore had given up. It now asks for `--from`.
- **Only a cluster with a leader announced its id** at first. Then a voter with nothing but its key could not end the wait of two others. That only a ready node should leave others behind was [wrong too](reviews/trying-to-break-rebuilds-and-catching-up.md).

## What each change gains and costs

| change | gains | costs |
| --- | --- | --- |
| The id | `restore-meets-an-old-disk`, `second-restore-meets-the-first`, `two-restores-of-one-backup-do-not-mix` | A node that missed a restore needs `node rejoin`. Nodes that restore one backup a second time, some with their `membership` and some without, get two ids, and need a rebuild. |
| `node rebuild` | `TestAVoterThatWasAwayDoesNotGoOnWithoutItsSuccessor` | Two flags are gone. A quorum of nodes that were wrongly left out serves the old history until the new cluster reaches it. |
| A ledger only from a leader | `TestALeaderWithNoStateTakesNoneFromAnotherHistoryThatFitsItsLog` | If all voters lose their ledgers, or go back beyond what a learner's log holds, the operator must rebuild. They used to take the learner's state. |
| The plan's addresses | Nodes no longer probe a backup's addresses. | An address that was wrong before a restore stays wrong until a `join` line or the command corrects it. |

The guesses took 562 lines in three files of their own, and more in others. The command, its protocol and its checks are about twice as long. The gain is that none of it runs unless an operator asks.

The survey and the audit stay, for disks that go back unannounced.

## How it was checked

The simulation now rebuilds too. A million schedules pass, with 43,228 rebuilds. Two of them failed at first, because the simulation started from a node that its own state did not list, which the command refuses.
`a-rebuild-loses-no-save-that-was-confirmed` kills real nodes under load and during the command, and fails if the log's end is left out of the plan.
