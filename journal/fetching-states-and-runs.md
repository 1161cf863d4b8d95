# A node fetches states and runs of epochs

**The problem.** A ledger moved only whole: the state with all history, into a second folder. The log holds 128 MiB, about 45 s of the peak. So one reboot could cost a copy of a terabyte,
for which the disk had no room (`node-without-room-for-two-ledgers-never-catches-up`). Because the copy had to be whole, three mechanisms grew around it: a spool for the entries that came meanwhile,
patches for a donor's bad blocks, and salvage for ledgers that did not open. None helped if every node had lost the same epoch. Then backups, audits and new nodes all stopped,
and [the one attempt to go on](bugs/epochs-that-all-had-lost-stopped-backups.md) lost history for good.

**The cause** of all of these is that a ledger could not say "I lack this".

## The design

- The log's snapshot is a **target** of a few KB: the head, the entry, the limits and the votes of the leader's last checkpoint. That is all that is taken on anyone's word.
- Any ledger, in use or set aside, gives **pieces**: hashes of epochs, amendments, grants, runs of epochs, a state's vector and its directories. It gives what it can read, and skips the rest.
  The taker checks each piece against the head, and asks the next ledger for what is left. Grants are the exception, since no hash covers them as they are stored: only a ledger that holds the head gives them.
- A ledger **follows** (it replays the runs) or **leaps** (it takes the state as its next checkpoint). Both write into its own folder.
- One record lists what a leap left out: epochs without records, and spans between two checkpoints that have not been replayed. `Backfill` works that list off.
- A damaged ledger gets a successor at **its own** last checkpoint. So repair needs no leader, and no judgement of whose history is right.

What undid the last attempt cannot happen. It replaced a damaged ledger with one that had a tombstone, on the guess that nobody could read the epoch. Now nothing records a loss.
An epoch that nobody gave is asked for again every minute, and the damaged ledger stays until its successor has every retained epoch. A wrong guess costs a minute.
"Lost" only chooses the words of an error, and lets an audit pass over the span, which it then reports as a failure.

## Options

| question | options | chosen, and why |
| --- | --- | --- |
| Who sends what? | The donor streams the difference; or the taker pulls pieces. | Pulling. A stream has one donor, so it needs patches again. With pieces, two damaged ledgers and a backup are just three sources. |
| Old checkpoints | Copy a donor's layers; or replay. | Replay. Layers are each node's own, cannot be checked without replaying, and cannot be mixed between donors. It costs CPU: see below. |
| The tree for that replay | Views that read directories from disk; or a second tree in memory. | Memory. A view takes [over ten seconds for two seconds of the peak](layers-on-disk.md), so it would never finish. |
| Damage | Overwrite in place; or a successor. | A successor. Pebble cannot compact a table with a bad block, and cutting the table out would destroy its good blocks, which may be the last copies. |
| A crash while following | Keep nothing until the target; or checkpoint on the way. | On the way, as memory is bounded. An epoch does not say which entry made it, so such a ledger has no place in the log. It is marked `Partial`, and the log applies nothing to it. |
| Entries during a long transfer | The spool; or another round. | Another round. It fetches only what the last one missed, so the rounds shrink as long as replaying is faster than the cluster. |
| The end of a bad block | Bisect, as before; or look up every epoch. | Every epoch. Bisection passes over good blocks between bad ones, which is one of the faults that undid the last attempt. Pebble spends about 0.1 s on each lookup in a bad block. |
| An audit past a loss | Return the gap and no error; or an error. | An error. A program that looks only at the error must not call such a history true: servers that hide a false state would claim the same loss. |

## What was not obvious

- **A layer below a checkpoint changes that checkpoint.** A directory that is gone at the leap has no layer there. Once its older layers arrive, it is back. So a directory is pinned, with a full layer at
  the next checkpoint, in the batch that first writes below that.
- **Half a state is harmful though every byte of it is true.** Later layers list what changed since the checkpoint before, and a file that came and went shows through. A record names the state that is on its way, and `Open` removes it.
- **Expired epochs can be needed.** A device that was away is owed its last results. A new ledger therefore also asks for the expired span, until one ledger says that it has left nothing out, or pruning finds every device's last structure.
- **Not found must not mean expired.** `Find`, `Trace` and `Locate` took a missing index entry for an old one. With a wanted span they would have told a device that another copy of it had taken its counter.
- **Ready no longer means that a node has everything.** Three new nodes could have replaced three old ones before any had the history. A leaving node now asks those that stay what they lack.
- **A short retention period could outrun a large state.** The old stream read from a snapshot of the database. Now a request for a state holds the giver's pruning back for five seconds.

## What it gains and costs

Three nodes on one busy machine, over loopback, once each. The ledger had 880 MB, nearly all of it history of long symlinks, and the node that was away had missed a quarter of that.

| | `ee36c88` | now |
| --- | --- | --- |
| away: moved before it serves | 851 MB | 148 MB |
| away: time until it serves | 4.4 s | 5.0 s |
| new: moved before it serves | 852 MB | 6 MB |
| new: time until it serves | 3.7 s | 0.3 s |
| new: time until `/readyz` passes | 4.2 s | 8.4 s |

So it moves less and needs no second ledger, but for each byte it is slower than a copy over loopback, since it checks and replays. `BenchmarkCatchUp` replayed 14,000 to 16,000 updates a second on that busy machine,
in one directory of 20,000 files. That is five times the peak: ten minutes of the peak take two, and a new node replays 30 days of it in about six. A node cannot catch up with a cluster that is faster than that.

The code did not shrink. About 1,600 lines went, and about 3,000 came, where the estimate had been 900 and 700.

## Wrong guesses

- **That a node can always replay.** With a tree of over half its memory it would have run out at every start. It now keeps the epochs, and says why it does not replay.
- **That the state at the horizon can always be fetched.** If the horizon rises into epochs that every node has yet to replay, nobody can give it, though each has all that it follows from. `replayToBases` makes it.
- **That `/readyz` should wait for the replay.** That could be days. It waits only for what other nodes must give.
- **That the scenario's disk had room for one ledger.** Its comment counted 10 MB for each round of saves, and they take 20: in the epochs and in the state. The leader's 570 MB did not fit in place of the node's own beside its log.
  The scenario now leaves 450 MB free, and checks that the leader's tables are larger than that.
- Of 13 faults put into the new code on purpose, the tests missed one: taking a source's word that epochs had expired, when only its own horizon had passed them. `TestEpochsThatHaveExpiredOnlyElsewhereStayWanted` has that now.

## History in three copies, on top of this

Not built: [another design](history-in-three-copies.md) was. The aim is 2.5 KB an update on all of 40 nodes, not 34 KB, and no further change to the ledger's layout.

1. **Shares.** Cut the history into runs at fixed multiples of epochs, say 2^16, so that all nodes name the same runs. A run is cold once it is an hour old. Its owners are the first three nodes of the ranking that blocks use,
   by the run's subtree hash, in different zones. A run is its epochs and the state at its start. That state is stored as a fetched one is today: full layers only for directories that differ from the layers below.
   With few runs in a row on one node that approaches a whole tree for each run, so ownership should go by stretches of many runs, about a day of them.
2. **Letting go is the reverse of `Backfill`.** The node pins the checkpoint after a stretch, deletes its epochs, checkpoints and layers, and adds it to both lists in the wanted record. Every reader already fails rightly there.
   It does so only once three owners have answered `Lack` without that stretch, under one policy: the test that a leaving node makes today.
3. **Wanted is then the lack that falls in the node's share.** That is a function of the policy, so it is not stored. `Backfill`, `Ready` and the drain check take it as a filter. Repair after a lost node is `Backfill` itself.
4. **Reads.** A node that gets `ErrWanted` passes the archive call to an owner. The answer is a proof, so it need not trust that. It needs only the hashes, which every node keeps.
5. **Sweeps are the one new piece.** `Contents` cannot name the files of a stretch that is elsewhere. An owner gives the set of their root blocks as a further piece, computed once for each stretch, and a sweep frees nothing without one for every stretch.
6. **The hashes** are 54 bytes an epoch on every node, for ever, and a new node fetches them before it serves. They can go cold with their runs, keeping only the levels from 16 up. That needs an error path in `subtree`, which today takes a missing hash for damage.

## What is left

- A new node fetches 32 bytes for every epoch that there has been before it serves: 2 GB for each whole day at the peak.
- Replaying takes a second tree in memory. If no node has room for that, the states from before they all leapt cannot be read.
- A damaged node holds its retained epochs twice until it has fetched them all.
- A device that must replay past lost epochs, for want of vouches, cannot go on.
- A state that fails half way is fetched again from its start.
- If no node can read some amendment, grant or epoch's hash, no successor and no new node can be made.
