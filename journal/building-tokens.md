# Building tokens

Date: 2027-01-08. Status: current. [Countersigning jobs](countersigning-jobs.md) has the design, and f39a399's journal the reasons for the registry and the calendar, which are kept.

## What differs from f39a399

These were weighed on paper, and only the middle column was built.

| then | now | why |
| --- | --- | --- |
| A job took its slot with a seal. | Any structure takes it. | That spares each job a round trip and a structure. One that only reads, with no leases, signs nothing that is counted. |
| Its incarnation was the counter of that seal. | A new job or incarnation is void if that incarnation has holds in the slot. | There is no such seal. |
| A job that lost its slot waited for another. | The node offers a spare before it shows the loss. | The device then has no state without a counter. With no offer, it goes on as a copy of a home does. |
| New keys came beside an amendment. | They are in the registry, beside the token. | They end with it, and need no new call, part of an amendment or record of the ledger. But they come in updates of their own, so jobs wait two or three seconds after a revocation. |
| Vectors said which checkpoint lists a structure. | Each of a job's has a record in the ledger, until it expires. | No vector counts them. |
| Tokens could write in protected directories. | None can yet. | A link would have to carry the credential. |

## A mistake

The search for leases in an update's way skips paths that its device may not write. A slot is no device, so a job's updates met no leases at all. A test of something else showed it.
Each use of a structure's device as a user's is such a trap, and they were then read one by one in `state`.

## A run that seemed to hang

The first benchmark had three nodes and ten jobs at a time in one process. It ran 600 jobs at 52 a second, and 2,000 did not end within 70 s. They later took 131 s, with 46% of the CPU in jobs' replay.
Nodes appointed only waiting clients as vouchers, and jobs do not count. So each job replayed all the earlier ones, though two people were connected. Nodes now appoint idle devices while jobs work.

The rest is from `bench/jobs.sh`, with real nodes, on a 32-core machine that other work kept busy. Times are p50 / p99 in ms.

| run, with 100 starts a second | load | first read | save | epochs replayed by each |
| --- | ---: | ---: | ---: | ---: |
| 300 jobs, with nobody connected | 60 | 236 / 1,336 | 38 / 465 | 501 |
| 1,500, with two idle devices | 53 | 40 / 345 | 11 / 101 | 0 |
| 1,500, countersigned by two listeners | 59 | 70 / 307 | 18 / 91 | 0 |
| the same later, with homes in memory | 121 | 17 / 44 | 6 / 23 | 0 |
| 10,000 alive, with homes on the nodes' disk | 202 | 125 / 8,450 | 31 / 706 | 4 |
| the same again | 482 | 812 / 33,743 | 278 / 4,305 | 2 |
| 10,000 alive, with homes in memory | 191 | 58 / 2,681 | 63 / 30,594 | 100 |
| the same, once jobs wait for listeners that lag | 159 | 19 / 181 | 8 / 51 | 0 |
| the same, beside a second run of jobs | 230 | 61 / 4,353 | 4,006 / 51,755 | 32 |

A new home takes 14 syncs before its first result, and the one disk was the limit in the fifth and sixth rows. Real jobs have a disk each, so moving the homes is a gain of the tool's.
In the seventh row jobs replayed by themselves whenever a listener was 100 ms late. They now wait up to 5 s. The loads differ too much to say how much of the next row's gain is due to that.
**In the last row, 86 of one process's 2,000 jobs failed** at their limit of a minute. That machine was short of CPU, and we have not found out whether the cluster would have recovered.

## What grows

100,000 jobs ran at about 250 a second, a tenth of them ended with a save in flight, and none failed. The policy stayed at 1,320 bytes. A new job's note, which holds the vector and the tally, varied from 3,856 to 5,156 bytes with no trend, and had 3,432 before.
**A node's live heap rose from 66 MB after 10,000 jobs to 213 MB.** In one node's profile, three quarters of the rise seemed to be the tail of the Raft log, which stops at 128 MB, and a tenth was the cache of blocks.
Nothing there is kept for a job, but no run was long enough to fill those, so "within 10% after a million" is not shown.

## The runs behind the manual's table

The aim for a first read is 250 ms, which jobs miss when nobody is connected. The machine's load average was 60 to 190 during the runs in [the manual](../docs/tokens.md#speed).
At a load of 230, the saves of 10,000 live jobs took 4 s at the median and 52 s at the p99, and some jobs failed after a minute.
100,000 jobs left the policy as it was, and a new job's note at 4 to 5 KB. A node's heap grows until its log and caches are full. With a budget of 512 MiB it [stayed at 80 to 102 MB](reviews/a-heap-that-seemed-to-grow-with-jobs.md) from 25,000 jobs to 50,000.
