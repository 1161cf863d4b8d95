# How often to make an epoch

Status: its figures are from before pins. [The pace of epochs](the-pace-of-epochs.md) has later ones.

## The problem

Reads need epochs too, so a busy file system makes them as fast as it is allowed
to. Each costs CPU on every node and follower, and disk on every node. Fewer
epochs make every operation wait longer.

## Figures

Commit 0aefe85 with `pace` changed; 32 cores, 5 nodes, 1,000 users, half the peak
for 8 s. The median of three runs, with the worst in brackets.

| pace | read median | read p99 | save p99 | client + node µs | epochs a second | headers a day | kept for ever, a day |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 ms | 4.4 (4.8) | 16 (21) | 20 (24) | 285 + 341 | 900 | 25 GB | 4.2 GB |
| 2 ms | 5.1 (6.6) | 16 (21) | 18 (25) | 275 + 299 | 470 | 13 GB | 2.2 GB |
| 4 ms | 8.0 (8.1) | 19 (21) | 22 (24) | 249 + 265 | 240 | 6.7 GB | 1.1 GB |
| 8 ms | 15.1 (15.2) | 25 (33) | 27 (36) | 235 + 238 | 127 | 3.5 GB | 0.6 GB |

The last two columns are computed, for one node and a day of such load. The same
12,111 saves, in 25,257, 17,915, 8,911 and 4,910 epochs, wrote 16.2, 13.9, 11.1
and 9.8 MB to a ledger. That is 316 bytes an epoch, of which 54 outlive expiry,
and 680 bytes a save. So a whole day at the peak would add about 175 GB for its
saves at any pace, and the pace decides only a small part of the growth.

2 ms stays. 1 ms gains under a millisecond for twice the headers and a seventh
more CPU in the nodes; 4 ms misses the read median of 5 ms.

## A wrong guess

We expected a read to wait half a pace. It waits nearly two. A node has at most
three items in the log's hands, and under load it spends them just after an epoch
lands, so later arrivals miss the next one. We tried allowing twelve, spaced in
time (in turn with the rule as it is, three runs each):

| | read median | read p99 | node µs |
| --- | ---: | ---: | ---: |
| 2 ms, three items | 4.7 (6.6) | 11.7 (17.5) | 281 |
| 2 ms, an item every 0.5 ms | 4.6 (4.9) | 10.1 (16.0) | 282 |
| 4 ms, an item every 0.8 ms | 6.5 (6.6) | 11.7 (20.5) | 252 |

It helps at 4 ms. At 2 ms the gain is within the spread, so it was not kept.

Both the pace and that rule were changed later: see [fewer-hops.md](fewer-hops.md). The pace is now 1.3 ms
([garbage-and-locks.md](garbage-and-locks.md)).
