# Failure zones

Date: 2027-01-08. Status: current.

**The problem.** The first five nodes voted, and a block was saved once any two disks had it. A rack could hold a quorum, or all the copies.

**Where a zone is kept.** In the policy, since nodes and clients must agree on the owners. The node's own setting only feeds its name, and is compared with the policy.
The plan was a list of its own in the amendment, and a new version of `membership`. But a node's state is a varint that never passed 255, so bit 256 announces a zone.
That carries it in every stored list of nodes, and changes no old byte. All active nodes have a zone or none does: with a mixture, nobody can say what a copy survives.

**Blocks.** One rule, `isDurable`, replaced four counts of copies: in a put, in the check of an update, in the confirmation before the log is cut, and in the test for full disks.
With two zones it at first asked nothing more, since a majority of the voters is in one of them anyway. [That has changed](bugs/two-zones-cannot-protect-a-save.md).
A test found that the first version confirmed a put whose three copies were all in one zone: it returned its last failure, and there was none.

**Votes.** No zone has more than two of five. The tempting mistake is to replace a lost zone's voters as any others: the two zones that are left would have three and two, and one could commit alone.
So a lost zone keeps one vote. Dropping a dead fourth voter has the same fault. Both follow from one guard: no change brings a zone nearer to its own quorum.
Counting zones in Raft's commit rule was the other way. It needs a fork of the library, and gives no more.

**Waits.** A zone that is cut off is silent, where a dead one refuses. `BenchmarkSilentZone` pauses 13 of 39 nodes, and gives the longest waits. The load average was 60 on 32 cores.

| | a put | 8 puts in a row | asking which blocks are missing |
| --- | ---: | ---: | ---: |
| all changes, the worse of two runs | 221 ms | 272 ms | 320 ms |
| without the probe of an upload's node | 1,033 | 1,059 | 831 |
| without suspecting the rest of a zone | 218 | 1,063 | 370 |
| without the limit of 200 ms on waiting for one zone's copy | 238 | 284 | 552 |

- A shorter hedge for puts would send megabytes twice on a slow link. So after 100 ms the client probes the node and the next one, and moves on only if just the next answers.
- A node that is waited for in vain puts its zone last, until any node there answers a probe.
- A search for copies does not wait for nodes that are all in one zone, if it has found none: no saved block is only there. Without the rule of zones, that wait was 2.1 s.
- The last row's case, a block with one copy in reach, does not occur in this benchmark, so its gain is not measured. The last column is noisy.

**Under load.** `internal/lab/cluster/lose-a-zone.sh`, with 30 users and 3,700 operations a second on one machine. No operation failed or was wrong, and nothing was lost.

| | nodes | runs | the longest operation | load average |
| --- | ---: | ---: | ---: | ---: |
| the leader's zone is destroyed | 9, 21 | 3 | 75 to 324 ms | 29 to 170 |
| a zone is cut off | 9, 21 | 6 | 1.6 to 1.7 s | 35 to 182 |

The second misses the aim of 1 s, with the leader in the zone or not. In the two runs that logged them, no call for a block took over 324 ms, so the rest is in the sessions.
A seventh run, with 100 users on a saturated machine (a median of 290 ms), had 2.9 s.
Twelve nodes that lost a zone had three copies of everything 63 s later, of which 60 s are the wait before a node counts as dead.

**Found on the way.** `node remove` held its home and took no guests, so `cluster status` waited for hours behind it. And `forkguard_node_blocks_unsettled` rose for a silent node only if a round of repair happened to be due.
Each made a scenario fail now and then.
