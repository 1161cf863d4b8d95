# Applying in lanes

Date: 2027-01-10. Status: its figures and its scouts are replaced by [a-cheaper-update](a-cheaper-update.md).

## The problem

The aim is 30,000 mixed updates a second on one ledger with 8 cores, 100,000 on a voucher, and half the CPU for an update.
[At full size](where-the-time-goes.md) the goroutine that applies was 44% busy at the plain peak, and gave way first.

**Both rates are missed.** A ledger now takes 19,400 a second where it took 11,800, for 42% less CPU each. A voucher takes 34,000 where it took 18,000.

## How it was measured

`BenchmarkSustained` and `BenchmarkVoucher` ([bench/ledger.sh](../bench/ledger.sh)) have 25,000 devices and 12 million files. A few devices and files are far busier than the rest.
Besides writes there are renames, links, leases, quotas, refusals and updates of several changes. An entry has 120 updates, 36 releases and 1,330 tickets. Every epoch's replay is built, as on a node with a voucher.
The runs had 8 of the 32 virtual cores of an AMD EPYC, and CPU profiles were being taken. They are 7 to 50 s long, not 15 minutes, and 100 million files were not tried.

**They have a flaw.** The traffic's token was refused, so the 4% of structures that came from jobs were left out, and are not in the counts. That was mended afterwards. Only the tests have had jobs.

The tree had 3.1 GB, its share of 32 GiB with 100 million files, but the kernel could cache the rest. These are three runs in turn; `d45a840e` also makes touch lists, which `b97c4e71` does not.

| | `b97c4e71` | `d45a840e` |
| --- | --- | --- |
| as many as it takes, for 14 s: updates a second | 11,810; 10,328; 11,893 | 19,430; 17,574; 19,442 |
| all CPU, µs an update | 323; 325; 287 | 186; 203; 186 |
| all in one directory, one run | 14,104 at 149 µs | 20,578 at 90 µs |
| the plain peak, 14 updates an entry, for 7 s from a cold cache: median ms an entry | 1.63; 1.29; 1.82 | 1.24; 1.59; 1.24 |
| its p99 | 7.8; 2.7; 3.3 | 2.4; 3.7; 2.1 |
| its CPU, µs an update | 438; 255; 355 | 208; 260; 196 |
| a voucher, one epoch a reply | 15,227 | 14,298; 12,894; 17,890 |
| with 1 MiB a reply, as nodes send | 17,400 to 18,400, in replies of about half and twice that | 34,420; 30,055; 40,860 |
| with 4 MiB | | 52,826; 41,698; 58,663 |

The host disturbed the first run of the old code, and the second of both. So the gain for small epochs is likely, but the ranges overlap.
Offered 20,000 structures a second for 50 s, through checkpoints and pruning, the new code was at most 0.8 s behind. That is one run.

## The choice: what runs in lanes

**Whole updates, shared out by directory**, had been tried on plain writes, where it gained 1.7 times. It was not built again, for two reasons that the mixed traffic showed.

- A rename, a link, a lease or a refusal ends such a batch, or has it thrown away. Here that is about one structure in ten.
- An update's cost decides where its epoch ends, so all nodes must agree on it. In a lane it can differ, so an epoch near its limit would have to run serially. Here most large entries reach that limit.

**So one goroutine still decides everything**, with the code that vouchers run, and the rest is shared out. No header can then depend on lanes, there is no fallback, and one hot directory gains like any other.
Scouts read ahead of that goroutine. Up to four lanes hash and store subtries, and two see to the pins and the vector. Another notes what was replaced, and takes the witness, while the next epoch is applied.

`TestLanesMakeTheHeadersOfTheSerialCode` holds each result, cost and header against plain tries on one goroutine, and has a voucher replay them.
The recorder's profile `paged` held for 45 s in a build that used lanes, scouts and stretches for every epoch.

## What each change gains

No change was timed alone. These are the parts of profiles, in µs an update. "Busy" marks 3 million files on a machine at a load average of 50 to 130, where figures swing by a third.

| change | before | after |
| --- | --- | --- |
| the witness comes from the walk, while a node is asked for one replay in eight | 51 for the second apply | about 1, and 5 to 8 for the witness |
| the owners of pins are in an array (busy) | 10 | 3 |
| edits follow runs, and make no nodes for branches that only they pass (busy) | 91 for all of applying | 68 |
| lanes, scouts and the later finish: what is left for the one goroutine | 91, with the pins | 51 |
| a commit tells the undo log where its tries differ, and that log makes less garbage | 48 for a checkpoint | 31, on two goroutines |
| what devices are owed is found in two passes (busy) | 6.7 s a pruning | 1.4 s or less |
| pruning reads only directories that have got a full layer | 9 to 15 s a pruning | not timed; a test counts its steps |

An earlier comparison, at the commit "Replay stretches of epochs side by side", had the first three, the storing lanes and the two passes. It went from 14,300 to 16,400 updates a second, and from 233 to 195 µs.
It had 25 GB for the tree and, by mistake, no huge pages.

The long prunings of a large tree came from unpacking every directory's layers. That still happens after a start, until the horizon has passed it, and whenever the expired snapshots change.

## What failed, and wrong guesses

- **That hashing and storing were most of applying.** On mixed traffic the decisions are 32 of the 51 µs. Looking for leases alone is 6.
- **That what was read ahead stays in the core's cache.** A large epoch touches an estimated 3 MB, so even nodes that it has just made are misses. Hence the scouts can as well run on other cores.
- **Touching the differing records a level at a time**, for the undo log, cost 12 µs and saved less, since it could not follow pages. It came with "Finish a large epoch in lanes, and take its witness from its walk", and went with "Have a commit tell the undo log where its tries differ".
- **A larger arena** was not taken. [A start must catch up with it](paging-the-tree.md), which took 14 s with 512 MiB.
- Reusing the slice of tags for reading ahead raced with the reads from disk, which outlive the call. The race detector found that in the seeded test.

## Vouchers

A stretch of epochs needs only the header, the vector and the tally before it. One pass foretells those, and up to eight stretches are applied at once. Each must end just where the next began.
If anything fails, the epochs are judged one by one, as before, so a wrong guess costs time and raises no alarm. An amendment, a link or a large witness is a barrier.
A voucher that keeps up gets one epoch at a time, and gains nothing. Vouchers are not yet chosen by their speed.

## The limits, and what stands in the way

| | the limit | now |
| --- | --- | --- |
| a ledger's CPU | about 25 µs: 10 for some 70 hashes, 5 for waits on memory that overlap, 10 to write 1.5 KB twice (an estimate) | 186 |
| the goroutine that applies | 33 µs at 30,000 a second | 51: 32 to decide, 15 to end the epoch |
| a voucher's CPU | about 55 µs: 35 for 1.3 signatures, 20 for hashes. That is 145,000 a second on 8 cores | 89 to 122 |

- **Deciding alone fills the budget.** Its profile is flat. Following and opening tries is 14 µs, mostly misses of the cache, and allocating is 5. The next steps are to have the scouts hand over finished runs, and to edit new nodes in place.
  Beyond that, updates must be decided side by side, which first needs a cost that does not depend on other updates.
- **CPU would be next**: 30,000 updates a second take 5.6 of the 8 cores. An update still writes 6 KB, and system calls are the largest item, at an eighth. The log of leaves was not built.
- **A voucher uses under 4 of its 8 cores**, since a reply of 1 MiB has only about four large epochs, and decoding and foretelling are serial. With larger replies it uses 5. To reach 100,000 it must also take 80 µs at most.
