# What an overload and a flood still cost

Date: 2027-01-08. Status: open. Neither change below was kept.

These are single runs of `internal/lab/cluster/sicken.sh` with three nodes, on a machine with a load average of 100 to 140.

## Overload

The nodes shared one core (`CORES`, `SCALES`), which other programs used too, so the capacity was not the same from run to run.
[Declining requests](a-busy-node-declines.md) has ended the collapse.

| offered a second | callers wait for | answered a second | failed | usual p99 again after | a node's memory, 690 MB at rest |
| --- | --- | --- | --- | --- | --- |
| 31,000 for 6 s | 30 s | about 19,000 | 0 | 5 s | 722 MB |
| 31,000 for 6 s | 1 s | about 9,000 | 107,000 of 203,000 | 4 s | 719 MB |
| 63,000 for 4 s | 30 s | about 15,000 | 0 | over 10 s | 864 MB |
| the same, with 64 reads in flight for a device and not 1,024 | 30 s | about 16,000 | 0 | over 10 s | 860 MB |

The rate is the operations answered, over the time until the backlog had gone.
**The aim of the usual p99 within 2 s is missed.** No caller is refused: a declined request is sent again, so the whole backlog is served, oldest first.
For callers with a short deadline that order probably also wastes work, on calls that are about to expire. A smaller window only moves the queue into the device.
What is left to try is to serve the newest first while a queue stands, or to fail the oldest with an error of their own.

## One device floods with saves

It offers 9,000 a second, and gets 2,600 to 3,700. The others' median read doubles. In the quietest run their p99 went from about 8 ms to 26, so **the aim of at most double is missed**.

With at most 8 of a session's saves in the log's hands, it went from about 10 to 23 in the run beside that one. Two more pairs disagreed with each other, and the flooder lost 9 to 17%.
On slower disks that limit would cost a bulk load far more. It needs a quiet machine before it is worth keeping.
