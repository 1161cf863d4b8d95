# Testing the window: a lock behind a burst, and a pool that starts slowly

Date: 2027-01-08. Status: current. It follows [overload-and-floods.md](../overload-and-floods.md).

A program with default shedding and no leases held a lock while it worked against three node processes, through a `Dial` that limited its rate.
Afterwards another device listed what had been saved. Each row is one run, at a load average of 60 to 110 on 32 cores.

| load | link up | result |
| --- | --- | --- |
| 300 saves of 50 KB at once | 1 MB/s | **a rival took the lock**; its holder knew after 3.7 s |
| 64 workers, started over 7 s, six such saves each | 1 MB/s | **155 of 384 were refused** |
| 6,000 callers at once: stat, then save | 100 KB/s | not finished within the run's 75 s, as the next row's pace predicts |
| 1,500 such callers | 100 KB/s | no refusal in 24 s |
| 2,000 at once: read, then save | 200 KB/s | no refusal in 43 s |
| 1,200 at once: save, then list | 300 KB/s | no refusal in 10 s |
| 100 callers a second, all nodes dead for 10 s | no limit | no refusal |
| 400 saves and 400 reads a second for 20 s, the leader killed | 200 KB/s | 6,133 saves refused, none of them applied; the lock held; a revocation by the same device took 5 s |

No run raised an alarm. After each that finished, a save and a read together took at most 26 ms.
We had guessed that one burst, moving from the window of reads to that of updates, would look like growth. Those three loads did not show it.

## A renewal waited behind 15 MB

Counted structures are sent in order, and the window admits 256 updates at once while nothing is known to be slow. The lock's renewal was signed behind them.
It cannot overtake, since its counter follows theirs. So while a device has or takes a lock, it signs another update only if fewer bytes are in flight than 128 KB
plus what was settled in about the last 250 ms. The lock then held against the rival, and the burst took 15.2 s, as before.

A device without locks is not limited so, because from afar the room takes some round trips to grow. That cost was not measured.
So a lease can still lapse in this way. So can a lock that is asked for behind a burst, or one whose link needs over a second for a single update.

## A pool that starts slowly looks like an overload

Until its last worker has started, nothing tells the two apart. And once refusals begin, each refused worker calls again, which keeps them going.
Now they begin only with a backlog of over 128 calls. A larger pool that starts slowly is still refused (`TestALargePoolThatStartsSlowlyIsNotShed`).

The price is a later start when an overload is spread thinly. By arithmetic, with 20,000 calls a second too many, 100 devices still begin to refuse after 5 s, 1,000 after 6.4 s, and 4,000 after 26 s.
The window protects the nodes meanwhile.

## 66 saves were counted for 65

`Apply` submits an update again each time that it meets a lease, and the stage `save` counted each attempt: behind a dead holder, one save counted 25 times, and its wait of 2.2 s did not show.
Nothing else in the load submits twice, so we take that for the cause, though the run itself could not be repeated. The stage now counts a call once, from its start, and `TestLoad` has its upper bound again.

## The recorder's excuse for a surge

It is narrow: only the surge's own calls have it, and the recorder takes such a save as certainly not applied.
But a client that refused every such call at once would have passed. Now the call must have waited half a second.
