# Touch lists in place of bases

Date: 2027-01-10. Status: current. It replaces the bases and second tickets of [pins.md](pins.md) and [pins-at-the-nodes.md](pins-at-the-nodes.md).
[The protocol](../spec/protocol.md#touch-lists) has the rules.

## The problem

A save took effect only when a later epoch raised the *base* over it, so that no read had to wait for vouchers. So a save took an epoch, its vouches, and a second epoch.
[At full size](where-the-time-goes.md) those last two were 30 of its 62 ms. The base also moved with nearly every epoch, so nearly every reply brought two vouches to check: 11% of a device's CPU in one profile.

## The design

Each header lists the paths that its epoch has changed. A save takes effect in its own epoch. A read is answered from any accepted state, if no list from there to its ticket meets its path.
Nobody need have vouched for those lists: whoever has finished on an epoch has accepted it, so the list that matters is true, and the reader's receipt commits the servers to it.
SUNDR treats pending updates in the same way.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Where is the list kept? | In the header, as a string. It is stored, sent, cooled and compared in replay with no new code. | Beside it, under a hash: a new record in each way in which a ledger is made. Headers would be about 60 bytes shorter. |
| What turns lists on? | The items of the log, as for pins. An epoch with no list touches everything. | Version 9 of apply. A cluster that is not yet raised would need the old way of serving, or have every read wait for vouchers. |
| A list that is too long | Its paths are cut to the depth that fits, so an import touches only its directory. | It touches everything, and one `put -r` makes all reads wait. |
| Does the ticket's own epoch count? | No. Nothing in it can have finished before the read began. | If it did, more reads would wait, and for the very newest vouches. |
| Does a device store lists? | No. A session's first answer shows them again. | In the journal they would add about half to what each read writes. |
| Who compares? | Both sides scan the lists with one function, for at most 256 epochs or 8 KB. | The trial had a table of hashes at the node. A node that is ever less careful than the device gives a bad proof. |
| The registry: locks, tokens, quotas | Such reads are late. | Lists for the registry. These reads are rare, and a hold can end in many ways. |

The other ways were reasoned through, and not built.

Second tickets are not quite gone. A save that is sent again needs one, and so does an answer that an amendment has overtaken.

## What nearly went wrong

- **A device that refuses vouches would have rested on them.** If the servers and two users pass a false list, a colleague finishes on it, and the device reads from before that epoch.
  It would raise the alarm only afterwards. With bases it needed nobody's word. So all its reads are late now.
- **A read that is made only for the policy** used to be a stat of the root, which meets every change. It would have put a wait for vouchers before each idle device's save.
  It is now a *ping*. That must still meet an amendment, or a made-up epoch on top could hide new keys.
- **The mount looks up each directory on a path,** and a directory's hash changes with all that is below. On a busy tree nearly each lookup would have waited.
  Its queries are now *shallow*. That gain has not been timed.
- **The size of an answer's state is no longer the present.** `View`, `Lookup` and the start of `Watch` are late, so they wait for vouchers.
- **A kept state could expire early.** The horizon used to stop at the base. The first version let `Info.Epoch` expire up to a minute too soon, and a review refused that as a limit.
  Nodes now answer from a state for a bounded time, and keep it for that much longer.
- **The seeded test of the lists first compared each state with itself,** since Go read the variable after the call that changed it. A mutant that left out a linked file's other names showed that.

The [model](../model/README.md#touch-lists) has a counter-example for the first two.

Of four mutants in `verify`, the simulator's usual seeds find two: a reader that ignores the lists, and one that refuses vouches but believes lists. A list that is withheld, and an old one that is altered,
are found only by the tests in `verify`. The campaign's attacks are all rejected, but it cannot show a reader that ignores lists, since its victims are on a fork anyway.

## What it gains by itself

`721d4d8a` against its parent, in turn, on one machine of 32 virtual cores with five nodes. Each case is one saved trace of `--generate peak --duration 8s --max-gb 0.4 --seed 9917`, with no warm-up.
Nothing failed, or was wrong or lost. Waits are medians and p99s, in ms.

**The host was badly disturbed**: in each run of about 70 s, the cores waited 210 to 300 s for it in all. So the p99s show nothing, and the medians only beside each other.

| load | code | reads, three runs | saves | CPU of devices, µs an operation | of nodes |
| --- | --- | --- | --- | --- | --- |
| the peak, 1,000 users | bases | 10.6/91, 7.4/48, 24/72 | 17.7/159, 13.2/60, 44/122 | 213, 216, 194 | 157, 153, 138 |
| | lists | 6.9/24, 26/83, 8.6/64 | 8.5/28, 33/115, 10.2/93 | 208, 187, 200 | 156, 139, 153 |
| the peak, 4,000 users | bases | 38/261, 48/157, 17.5/67 | 68/593, 92/277, 30/118 | 242, 225, 251 | 164, 145, 156 |
| | lists | 38/163, 44/176, 26/97 | 51/331, 62/218, 35/139 | 228, 228, 235 | 154, 147, 155 |
| a quarter, 1,000 users | bases | 7.1/16.8, 8.6/18.2, 11.5/25 | 13.8/28, 16.3/30, 22/42 | 370, 368, 351 | 428, 418, 403 |
| | lists | 8.2/18.6, 9.8/25, 4.1/9.0 | 10.1/22, 12.3/33, 5.1/10.6 | 353, 336, 336 | 427, 406, 412 |

- **The median save took 1.7 to 1.9 times the median read of the same run, and now takes 1.2 to 1.4 times.** That holds in all nine runs of each.
- **Reads show no change** that the noise would let us see.
- A device's CPU fell by 6 to 9% in the medians, but only at a quarter of the peak is that outside the parent's range. The nodes' did not change.
- With 4,000 users an operation carries about 600 bytes more, 3.7 KB against 3.1. A small save's own part is 1.6 KB.

We had hoped that vouches would go from most replies. A device that reads a few times a second is past 8 KB of lists by its next read, and a busy one's batch often has one hot file.
That is a guess: the share of replies that keep their state has not been counted.

## Not built: summaries in one pass

A running hash in each header would let a device that jumps hash its summaries as one string. But a summary is now its own leaf, so what is left is one branch an epoch: about 0.15 µs, or under 10 µs an operation with 4,000 users.
A device that keeps its state must hash each list into its leaf anyway. That did not seem worth a field that rests on vouches, and a new model.

## What stands in the way

- A save still waits for one round trip to its vouchers and their replay: 1.0 ms beyond a read in the calmest run above.
- A vouch is sent at once only to nodes that have a save or a late read in its epochs. A read that meets a list on another node gets it up to 150 µs later for each node of the cluster, which is 6 ms with 40.
  Such a node could ask the vouchers' nodes for it. That has not been built or measured.
- While vouchers stall, reads of what has just changed stall with the saves, until a device replays by itself after half a second. Before, those reads went on from the base.
