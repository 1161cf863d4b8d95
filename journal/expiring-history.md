# Expiring history without trusting the servers' clocks

If servers may say "that has expired", they can say it of the epoch that would convict them.

**Who dates the horizon.** An administrator signing one daily would have to be online. A new kind of signed
statement, agreed on by several users, would be a second protocol beside vouching. But an update already
signs a view and a time. Seals got a time too, which is 9 bytes, and old structures became the proof. Each
client judges their age by its own clock, so nobody has to sign again when the period is over.

Two things were wrong with that at first, both found by reading:

- Quick reads put heads into views that nobody has vouched for. Servers could have shown two honest users a
  made-up head, kept their seals for a month, and then had a newcomer start from it. A structure now says how
  much of its view its device had accepted.
- Two users who backdate their seals could make a client that accepts no vouches skip its replay. It now
  refuses a horizon beyond its own head if it was at work lately.

**What cannot go.** A device that returns must be shown that its head is on the history, and servers cannot
know which head that is. So each epoch's leaf hash stays. The four levels above the leaves are worked out
again when needed, which leaves 54 bytes an epoch, keys included.

**The race with sweeps.** A grace period alone assumes that a node proposes an update soon after it has
checked its blocks, and a paused node does not. So sweeps put a fence into the Raft log, and an update that
was checked before it is void. Checking only a file's root block, as nodes did, was not enough either: the
root of a slow upload is new when its first leaves are old, and so is the root of a version that is being
restored as it expires. With the check of the other blocks taken out, the fault test lost 7 acknowledged
files in one run. With it, a run saved 246 updates, voided 11, freed 428 copies and lost nothing.

The first test of returning devices could not fail. It waited for the horizon to move, not for the pruning,
and passed with the code that keeps a device's last epochs removed. It now waits for four rounds.

**Marking.** A set of all live blocks would take each node memory for the whole cluster's. So a node first
lists its own blocks that are unused, and marks only those.

**What it costs.** 3 nodes, 200 users and 50,000 files at a twentieth of the peak, for 20 s, with a period of
6 s and with none, in turn. The machine was shared and had two to four times as much to run as it has cores.

    bench/collect.sh waits --scale 0.05 --users 200 --files 50000 --duration 20s --max-gb 0.2

| p99 in ms: median (range) | reads, without | with | saves, without | with |
| --- | --- | --- | --- | --- |
| data in memory, 6 pairs | 11.4 (9.9-17) | 11.2 (8.8-16) | 13.1 (12-20) | 12.7 (11-18) |
| on the shared disk, 9 pairs | 55 (11-890) | 32 (13-128) | 64 (12-1,010) | 41 (14-221) |

In memory the worst pair was 1.47 times. On the disk, other people's writes drown any effect: single pairs
went from 0.02 to 4.8 times. So the CPU's share is small, and the disk's is not known.

**A backdated horizon.** The rule above kept a client from skipping a replay, but an audit starts behind the
device's own head, so two users could still date a false epoch out of its reach. Asking for an administrator's
mark would stop expiry whenever none works. But a device knows some dates for certain: an epoch that holds its own
seal is younger than that seal. It keeps eight such, spread over half the period, in a file that is written about
once in two days, and refuses a horizon beyond any of them. A device with none can only name the markers, and does.

## Space and cost, as the manual once gave them

Under steady overwriting, disk use levels off. With a period of 10 s, one node took 12 GB of 8 KB files in a
quarter of an hour (`bench/collect.sh space`):

| after | written, MB | blocks | ledger | Raft log |
| --- | --- | --- | --- | --- |
| 1 min | 672 | 251 | 290 | 17 |
| 5 min | 3,360 | 296 | 291 | 65 |
| 10 min | 8,096 | 429 | 305 | 137 |
| 15 min | 12,128 | 310 | 295 | 137 |

About 280 MB of the ledger was room that Pebble reserves, and the Raft log stops at about 140 MB. Since
[the ledger's keys were changed](layers-on-disk.md) that room was 140 MB, and now none is set aside. A round ends by compacting what
has expired. With eight minutes of 128-byte files, its tables then stayed between 44 and 151 MB.

A busy cluster then made an epoch every 1.3 ms at most, and an idle one only those of the rounds and the hourly votes.

**At the peak, collecting every few seconds added little to the p99**: 17 ms for reads and 20 for saves,
against 14 and 18 without. Those are medians of three runs each way; the worst were 19 and 24, against 27 and 32,
and in no pair of runs did collection add more than a fifth. That was five nodes on one machine, with 100,000 files and
a period of 6 s, so rounds were short. See [those runs](runs-before-pins.md#on-one-machine).
