# Building tokens

Date: 2027-01-08. Status: begun. [Countersigning jobs](countersigning-jobs.md) has the design, and f39a399's journal the reasons for the registry and the calendar, which are kept.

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

## Figures

    go test ./client -run - -bench 'BenchmarkJobs$' -benchtime 600x

Three nodes, three users and ten jobs at a time were in one process on six threads, with a load average of 120 to 160 on 32 cores. Each job reads a file and saves one, and every tenth then ends without a word.

| jobs | a second | first read, p50 and p99 | `Close`, p50 and p99 | slots used | tally afterwards |
| ---: | ---: | ---: | ---: | ---: | ---: |
| 300 | 39 | 127 and 316 ms | 49 and 145 ms | 147 | 9 bytes |
| 600 | 52 | 89 and 421 ms | 34 and 156 ms | 216 | 9 bytes |

A run of 2,000 had not ended when it was stopped after 70 s. We do not know whether the machine or the code was at fault.
So **none of the aims is shown**: not a million jobs, 10,000 alive, 100 a second, 250 ms with 25,000 users, nor a node's memory.
A job still starts as a newcomer does. It checks every amendment, and replays all that nobody has vouched for.
