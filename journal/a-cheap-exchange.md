# A cheap exchange on a node

Date: 2027-01-10. Status: current. **The aim of half the CPU is missed.** None of it has run on separate machines.

## The problem

At the peak an operation cost the nodes 172 µs, and at a quarter of the peak 509, though they did the same for it. Three rounds of tuning had left a flat profile.

Unless a section says otherwise, a figure is one run of `dev load --quick-check` on a saved `peak` trace of 6 or 8 s with 1,000 users, on a virtual machine of 32 cores that ran nothing else.
A pair such as 8/14 is the p99 of reads and of saves, in ms. Nothing failed or was wrong in any run.

## The count

| for each operation, at five nodes | a quarter of the peak | the peak |
| --- | ---: | ---: |
| context switches | 5.0 | 0.66 |
| `read` calls, about half of which found nothing | 5.2 | 2.0 |
| `write` calls | 2.6 | 1.0 |
| allocations, and their bytes | | 40, of 12 KB |
| the kernel's part of the CPU | 49% | 37% |

By the code, a read woke two goroutines of its session's, each on a cold stack, and made three system calls. It took the frontend's mutex three times, and the history's lock about 20 times.
Its reply was copied three times: into the frame, by TLS, and by the kernel. A save took the mutex six times or more, and added a `statfs` and a check of its signature.

Two trials showed what that costs.

- **Fewer threads.** With `GOMAXPROCS` at 2 and not 5, the nodes' CPU fell from 509 to 426 µs at a quarter, and from 172 to 133 at the peak, where the p99s doubled. With 1 it fell to 279, at 47/75.
  So a quarter to a half goes on waking threads, and on caches that other cores have filled.
- **Go's monitor thread made a quarter to a third of all context switches**, counted on a crowded machine. It sleeps while the process is idle. Any system call that the scheduler is told of wakes it, and it then looks round every 20 µs.
  It shows in no profile.

## The design

- **Sockets make raw system calls** (`sys/socket`). They never block, so the scheduler need not know. That was meant for devices too, but [came to them later](the-account-of-an-operation.md#what-each-change-gains).
- **Sessions' sockets leave Go's poller** for an epoll set, which is muted between a crowded node's items. Each beat takes all that has arrived, with one `read` for each socket, and then makes the item.
  Vouchers are heard at once. A beat that finds nothing is the last, so an idle node sleeps and a lone user waits for no beat. A socket that cannot be polled, as in fake time, has a goroutine wait for its next frame. All above that is the same code.
- **A few workers run all sessions** (`sys/crew`), one for each six that have something to do. The trial in which one loop served all stopped whenever a session blocked, and there are a dozen places where one can.
  None of those is marked. Instead, once a task has waited 1 ms, every waiting task gets a goroutine. So an overloaded node works as it did before. The messages to other nodes are written in the same way.
- **A read takes no mutex that epochs or vouches hold.** What a session owes is a type with its own mutex, which decides from an immutable outlook. The sequencer has the one queue, and the panel chooses vouchers. Saves still take the frontend's mutex.
  We did not expect CPU from this, since the mutex was under 1% of the profile, and saw none.

The limits on users moved into package `admit`. `Frontend` and `session` went from 240 methods to 173, but the package did not get shorter.
Of the history only the tip is read without its lock. Proofs still take that.

## What each change gains

These ran in turn, once each. The host was disturbed, so the starred p99s say little. CPU is that of devices and of nodes, in µs an operation.

| code | a quarter: p99s | CPU | the peak: p99s | CPU |
| --- | --- | --- | --- | --- |
| before (`f888c429`) | 42/61\* | 403 + 496 | 37/67\*, 23/34 | 214 + 175, 216 + 170 |
| raw system calls alone | 13/22 | 407 + 482 | | |
| and the beat with its workers (`70be9928`) | 318/322\* | 419 + 439 | 16/25 | 210 + 157 |
| and the rest, with touch lists, while profiled | 117/133\* | 373 + 428 | 25/27 | 209 + 163 |

So the nodes gain about a tenth. A second round, with three runs of each, was not made. The beat and the workers were not timed apart, nor were the mesh's workers, the tip without its lock, or the split of the mutex.
**We had guessed a third**, from the trial with fewer threads. But sessions were only 44% of a node's profile at the peak, and 31% at a quarter. The other wake-ups belong to each epoch: about 55 in the cluster, by the code.

## The pace

With CPU to spare, a read waits mostly for the next epoch. And on separate machines [the pace was 4.7 ms](where-the-time-goes.md) beside idle cores, since uneven vouches passed for a shortage of CPU.
So the pace of a crowd now starts at 1 ms, and reaches 2 ms at 40,000 tickets a second. Items go every 0.65 ms at least, not 1 ms. Slow vouches count for a sixth of their excess, not half: with touch lists, most reads no longer wait for them.

| | medians | p99s | CPU | bytes for a save |
| --- | --- | --- | --- | ---: |
| a quarter, an epoch every 2.3 ms | 4.5/5.9 | 117/133\* | 373 + 428 | 1,700 |
| a quarter, every 1.4 ms | 3.5/4.9 | 6.8/8.9 | 390 + 506 | 2,100 |
| the peak with 4,000 users, half of the excess | 14/19 | 53/73 | 245 + 172 | 1,700 |
| the same, a sixth | 9.1/12 | 28/42 | 243 + 161 | 1,670 |

These are single runs with the constants set by hand, and the first was profiled. The rule that joins them has not been timed.
**The price** is that at a light load the nodes spend what the beat has saved. Two later changes are for large clusters, and were not timed: a read's block is looked for only once its item has gone, and vouches that no save awaits are passed on within 2 ms among 40 nodes, not 6.

## Floods of small saves

Beside 16 users who saved single files, [the others' saves took 62 to 75 ms](one-fair-scheduler.md#beside-a-flood). The flood's 2,048 open saves were not waiting to be admitted, but at the vouchers, who take about twice as long as a node over each.
The scheduler's simulation shows the same, with vouchers 2.5 times slower. These are the others' p99s in it.

| rule | ms | |
| --- | ---: | --- |
| none | 142 | |
| charge small saves for the vouchers' lag | 142 | most entries are small enough to be free |
| a least price while vouchers lag, and debts that count up to eight times | 142 | all flooders are let go in the same entry |
| a limit on the work that awaits vouches | 35 to 44 | busy machines were held back, and bulk loads got worse |
| a limit on the number of such saves | 36 | shares were unequal where the node was the slower |
| **that, only while vouchers are the slower** | 27 to 37 | the voucher is still always busy |

One real run with the rule and touch lists, but the old pace, had 19,300 files a second, and the others' p99s were 32/49.

## Weighed, and not built

- **Witnesses of hot paths, made once.** Walking the tree and writing the witness are 6.5% of a node at the peak. An epoch has about 20 reads at a node, and devices now keep different states, so we expect that few could share, but did not count. Signatures, tallies' deltas and replays are shared already.
- **Items in step with the leader's entries.** That would halve the items, and save about 0.2 ms in the mean. But an item that missed its entry would wait a whole pace.
- **Fewer threads while the load is light.** It saves CPU only when there is some to spare, and a checkpoint or a sync then holds one of very few.

## What stands in the way

This is the nodes' profile at the peak afterwards, of 163 µs an operation. The sum is of what was sampled.

| | % | its floor |
| --- | ---: | --- |
| building replies: the walk 4.5, the witness 2, touch lists 2, replays 2, signing 1 | 15 | mostly misses of the cache |
| coding, sealing and writing them | 10 | half is the kernel's, which on loopback also does the device's receiving |
| reading and checking requests, and looking for blocks | 14 | a quarter is signatures |
| applying, on each of five nodes, and checkpoints | 15 | |
| the log's messages and syncs | 11 | grows with epochs, not with operations |
| vouches between nodes | 5 | the same |
| blocks between nodes and to devices, and spot checks | 10 | |
| Go's scheduler | 9 | |
| collection, handshakes and the rest | 11 | |

No row is over a sixth, and the three that belong to an exchange come to 39%. So free exchanges would not halve a node's CPU. That needs fewer epochs, against the latency, or fewer nodes that apply everything.
