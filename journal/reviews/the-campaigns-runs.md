# The campaign's runs up to 6944dbc0, and what it found

Runs of [the campaign](../../internal/lab/campaign/README.md), the recorders and the simulation, all from before 2f4f95cf.

## What was run

With tokens, [the recorders](checking-the-promises-with-tokens.md) found no lost save or false alarm.
At 6944dbc0 the whole campaign passed with seed 44, and so did [45 of 52 runs of recorders](the-last-check-after-c5aac43.md). One of the others found a wrong answer: an unlock failed though its change was saved.

The runs below are of commit e1a6f26, from before the charter, cluster ids and the mount's redesign. They shared one machine of 32 cores with each other and with CI, at a load of up to 250.
Each ran once, with its default settings and seed. What failed comes first.

| run | what failed |
| --- | --- |
| [The recorders](checking-the-promises-after-the-fixes.md#the-last-check-at-e1a6f26), 39 runs | Two: the known stop with one of three nodes down, and a `compare` that [gave up too soon](../bugs/compare-gave-up-while-servers-answered.md). |

No record showed a lost save, a wrong read or a false alarm. These passed:

| run | |
| --- | --- |
| The whole campaign, in one run of 36 minutes: 1,000 faults of 59 kinds | 2.0 million calls; 430,978 saves, 4,286 reported as not saved, and 9,296 of unknown outcome |
| its 1,000 attacks of 58 kinds | 345,492 calls; 938 attacks reported, 47 mere withholding, and 15 that left no mark and no false answer; in 430 the answers split |
| its 200 recoveries from a restore | |
| its 200 clients in one directory, for a minute | 477,661 saves |
| The script, `outside.sh`, with an earlier form of that change to `node remove` | 26,074 checks, with 1,133 puts and 1,692 gets of large files |
| The recorder's profiles `many` and `voters`, with that change (seeds 3213976 and 241295) | |
| The demo in a fresh clone, five times, one of them on two cores | 8 to 36 s |
| [pjdfstest, fsx and fsstress](checking-the-promises-after-the-fixes.md#outside-suites-and-the-first-reproductions), by default and with `--writeback` | |

Leases served 680,610 of the holders' 1,065,547 reads during the faults. Every kind of fault struck at least 5 times, and every kind of attack at least 15.
Counted apart, as stated limits: in 31 attacks colluding vouchers faked a state outside the protected directory, and in 6 an update in flight landed on both branches.
A seed does not fix the timing, and runs have passed with bugs in place that later ones found. **Dozens of bugs were there while these runs passed.**

Earlier runs of the campaign failed for [a slow replay](../bugs/a-replaying-node-barely-gained-on-the-log.md), [a rotten block](../bugs/a-rotten-block-held-up-a-nodes-start.md),
[a fault that was out of date](../bugs/the-campaign-could-not-kill-a-client-at-its-seal.md) and [a mistake of the checker](../bugs/the-checker-took-a-faked-state-for-a-merge.md), which are fixed.

### Forty nodes

    internal/lab/campaign/forty.sh ./forkguard 0.25

Forty nodes and 1,000 users work for 90 s. Nodes 0 to 9 are cut off for 20 s, which leaves no majority of the voters, so all work waits. Later all nodes are killed and started again.
The promise is that this costs only time, and that every user works again within a minute of a fault's end. **This script was not run at the peak:** a quarter of it fills this machine's cores, and 80 GB of its memory.

| commit | load | operations | failed, wrong, lost or alarms | longest wait, with the 20 s of the partition | longest wait at the restart |
| --- | --- | ---: | ---: | ---: | ---: |
| 9c6ed43 | a twentieth of the peak | 284,091 | 0 | 23 s | about 12 s, of which the kills took 5 |
| fc2325a | a quarter | 1,422,290 | 0 | 28 s | about 9 s, of which 2 were the pause |
| fa7811b | a quarter, beside the recoveries | 1,422,290 | 0 | 45 s | not measured apart |
| e1a6f26 | a tenth | 570,301 | 0 | 24 s | not measured apart |

The first runs had all 1,000 clients in one process. Linux gave that process the same share of the CPU as one node, 2.6 cores when it was measured, and it never worked off
its backlog while the load lasted. The tool reported itself as the bottleneck each time. With the same trace spread over 16 processes, the backlog was gone 4 s after the partition at a twentieth of the peak.

### Not run again since the fixes

These passed at f6c5a2d: 240 faults on 20 nodes, 40 orderly restarts with one of three down, 120 faults and 100 attacks with wrong clocks, 160 faults on S3, and 44 faults of the object store.
So did a build that [keeps few epochs in memory](../vouchers-far-behind.md), since the campaign's load hardly makes a reply start from a state that has left it.

Apart from [the benchmarks](../../docs/benchmarks.md#on-separate-machines), nothing has run on separate machines since b7b74b4, where `--watch` saw 73 faults on five of them, and 85494c3, where [a second checker](../an-outside-check.md) judged 5.3 million calls on eight.
Neither found a lost save, a wrong answer or a false alarm. The second saw stalls of 14 to 24 s, which are [fixed](../bugs/a-replaying-leader-stalled-saves.md).

At 1bcf62c the simulation ran 100,000 schedules with no violation. [The journal](../testing-the-verifier.md) has the bugs that were found that way.

## Bugs that the campaign found

| found by | bug |
| --- | --- |
| client-killed-\* | After a crash with updates in the journal, an update to a protected directory waited for them for ever, as nothing had opened a connection. |
| full-disk | One full disk voided every save sent to its node, though the others had room. |
| partition | Two nodes that were cut off went on taking uploads, which the majority could not find, so it voided the saves. |
| restarts | A node panicked if it applied an amendment before its log had finished opening. |
| flipped-bits | If the very first record that a node read from its ledger was rotten, it stopped at every start instead of fetching a new ledger. |
| random | A quick read rested on a head with a false signature, which the victim's note could not carry. So a colleague who compared it was told "unproven", and worked on. |
| `--s3` | Three owners uploaded every small block, nothing held saves back when the store fell behind, and a replay of the log uploaded it all again. |
| `--s3` | A node counted the small blocks that arrived during a round of uploads as short of copies, so a busy one would have raised that alert for good. |
| the script, with slowed rebuilds | If the horizon passed the head that an audit was going to, the audit asked in vain until its timeout (`TestAnAuditThatTheHorizonOvertakesGoesOn`). |
| wiped-disk | A node that replayed the log copied thousands of early vouches after each entry, and barely gained on a busy cluster. |
| flipped-bits | A node went on loading its ledger after a rotten block, and read that block again for each directory in it, which took minutes. |

## Bugs that were planted

| planted bug | what the campaign says |
| --- | --- |
| the log is not synced | no progress after a power cut |
| blocks are not synced | a saved file cannot be read |
| a restarted node votes too soon | false alarm |
| a read's ticket is not checked | forks merged |
| vouches, or acknowledgements, are not checked | contradiction served |
| a link is dated by the servers alone | protected update shown late |
| notes never clash | fork called consistent |
| a lease answers after its term; a holder's own updates leave its cache as it was | not linearizable |
| a lock is relied on after its term | two holders at once |
| a term starts when its renewal is acknowledged; one user's word on the time is believed | either of those |
| updates are not fenced | saved under a lost hold, or not linearizable |

Once, by hand, the mount was made to call every name missing in a crowded directory. The script then failed 2,045 of 2,251 opens.
Another time, a node gave an upload's buffer back before its last copy was written. Every answer was still right, but the
part on large files failed on the damaged blocks in the nodes' logs.

## Mutation

The last whole run in [mutating-the-client](../mutating-the-client.md) was at f0f5a0c, with 705 short tests. A mutant counts as never reached if no test gives its clause the other value, and the table's last two columns overlap.
