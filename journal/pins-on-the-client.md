# Pins on the client

Date: 2027-01-08. Status: current.

**The problem.** Every result waited for a seal: a second ordered round trip, and two syncs. With pins it needs only a receipt on disk. But much else
had come to rest on the seal that followed each result within two seconds. This page says what replaced each of those uses, and what a result now costs.

All times are from a 32-core machine that was shared, at a load average of 30 to 90. Trust the counts more than the times.

## The gate

One part, `device/gate.go`, stands between a verified answer and its caller. A reply's reads pass it together, with one entry in the journal, and each caller then waits for
that entry's sync without the device's mutex. A voucher's head runs ahead of its receipt, so a read of an old state, a log or a comparison first makes a late read if it needs one.

The view of a read must be on disk. After a restart that is the last entry which a sync mark covers, and not the last that can be read: a killed process leaves entries in the page cache.

**A bug on the way.** The device's own reads use a context that says "nobody is told", which now skips the sync too. Grants of locks borrowed that context, and so
began their terms before their receipts were on disk. The test that stalls the disk under every kind of result found it.

## What else the seal had been for

| use | now |
| --- | --- |
| the date by which a device refuses an early horizon, and nodes prove a true one | a device that works seals when its last date is 1/32 of the retention old, or an hour, and stalls at twice that. Saves date it for nothing |
| counting busy devices for spot checks, by their counters | by `seen` in the tally. A reader's counter no longer moves, so readers would have checked nothing |
| a read in a protected directory | is still sealed. `seen` rests on vouchers, and such a read must not |
| "consistent" with no server | a note seals first, if it can; `seal always` |

A tally from before the work began shows nobody busy, and then every device would check every epoch. So until a newer one comes, all enrolled devices count.
After two minutes without one the device counts alone, so that withholding tallies cannot thin out the checks.

`sync saves` did nothing while sealing first was the default. A home that has it, and never chose `seal auto`, still syncs its reads: an upgrade must not weaken it.

## What each change gained

**Pins alone**, in turn with ee36c88, one run each: `dev load --generate peak --duration 8s --files 20000 --max-gb 0.2 --quick-check --no-leases --split-cores=false`. Median / p99 in ms.

| | | reads | saves | client CPU, µs |
| --- | --- | ---: | ---: | ---: |
| 100 users 30 ms away, 0.02 of the peak | ee36c88 | 114 / 175 | 139 / 202 | 1,285 |
| | pins | 34 / 40 | 70 / 80 | 843 |
| 1,000 users, 0.06 | ee36c88 | 13 / 35 | 16 / 41 | 930 |
| | pins | 6.3 / 92 | 14 / 125 | 677 |
| 4,000 users, 0.1 | ee36c88 | 12 / 45 | 16 / 54 | 940 |
| | pins | 3.8 / 32 | 9.2 / 56 | 966 |

Against its rival in the same program (`BenchmarkSealFirst`), a lone read took 3.0 ms instead of 5.4, and a save 4.9 instead of 7.4.

**The journal**, on a virtual disk: `go test ./internal/device -run - -bench Journal`, three rounds in turn, in µs. Each row adds to the one before.
The load tool keeps homes in memory, so it shows none of this.

| | a read | a whole command | |
| --- | --- | --- | --- |
| append and fsync | 660, 509, 730 | 3,099, 1,538, 2,454 | |
| fdatasync | 625, 482, 1,088 | 3,084, 1,935, 2,800 | nothing alone: an append changes the length |
| zeros ahead of the records, so that a write overwrites | 386, 223, 567 | 2,703, 2,559, 2,989 | kept |
| go on in the last run's file, if all of it is synced | 349, 206, 631 | 844, 2,366, 1,352 | kept: one sync for two and a rename |

An entry also holds only the vector's rise, which was not timed by itself. It holds the reply's own delta of the tally: comparing two tallies was 6% of the clients' CPU in one profile of 4,000 users.
In a pair of overloaded runs that took the journal's share from 4.4 to 3.2%.

**Commands**, through a proxy with a round trip of 100 ms, in ms. TCP and TLS take two round trips.

| | ee36c88 | pins | and `get` asks for the block with the entry |
| --- | ---: | ---: | ---: |
| `cat`, `stat`, `ls -l` | 461 to 472 | 352 to 367 | |
| `get` of a small file | 789 | 664 | 353 |
| `put`, `mkdir`, `mv`, `rm` | 558 to 589 | 458 to 487 | |

A save's fourth round trip confirms its keys, and cannot go without letting a revoked reader see new files. A command whose date is due takes one more.

**Overload.** A user who reads a few times a second never had enough reads in flight to share a request. Now, once an answer is 100 ms late, new reads wait for the next answer.
And a run's first save decoded every amendment to check one escrow; it now stops at the one that announced the key. One pair of runs, with 4,000 users at 0.3 of the peak for 6 s, on a machine that was 93% busy:

| | before | both changes | due to |
| --- | ---: | ---: | --- |
| round trips for an operation | 0.82 | 0.54 | holding reads |
| the escrow's share of the CPU | 5.4% | 1.4% | fewer amendments |
| client CPU, µs | 1,079 | 724 | both, and noise |
| the run took | 33 s | 14 s | the same |
| operations that timed out | 10,694 | 0 | the same |

The record of recent saves also keeps no file open now, so an idle device holds three descriptors. With five, 4,000 of them reached the load tool's limit. That gain is the tool's.

## What was tried and left

- **Releasing after 2 s of silence, not 300 ms.** With mostly idle users, signatures checked for an operation fell only from 4.5 to 4.1, since nodes order a release each second anyway. Bytes rose from 6.5 to 9.5 KB. It stays at 300 ms.
- **Not blaming a node for the device's own delay.** In a starved process, handshakes took 11% of the CPU. Forgiving the timer's lateness took them from 7.6 to 6.0% in one pair of runs, which is within the noise. It is kept because it is right.

## What bounds it

The floor is about 60 µs of a client's CPU for an operation. With 100 busy users it is 240, and the aim is missed. From that profile, in µs:

| | |
| --- | ---: |
| checking the node's and the vouchers' signatures, up to four in a reply | 39 |
| system calls, nearly all for sockets | 28 |
| replay and spot checks | about 35 |
| witnesses | 18 |
| the scheduler | 15 |
| names: tags and decryption | 13 |
| the journal, with its system calls | 12 |

Users who read a few times a second share nothing, and cost 700 to 950 µs each time: every reply has four signatures, hundreds of summaries or a tally, and half of the reads are followed by a release that several devices replay.

At a fifth of the peak and more, 4,000 users got too few cores on this machine, and operations timed out. Ever more clients were then made to replay: up to 11 signatures were checked for an operation.
With 1,000 users at 0.3 of the peak, pins and ee36c88 both fell seconds behind. The whole peak needs a quiet machine.

## Room for an outcome

With pins, entries have other sizes, and `failed-close-lands-later` began to hang: in one run of CI, and then in 10 of 10. On a full disk the signed update fitted into the padding,
and the record of its outcome did not. A mount rightly waits then, for ever if nobody makes room. It had only been luck that the update was the record that failed.
Now 16 KB beyond the update are taken from the disk before it is signed, and the scenario passed 60 of 60. A reply with an amendment or a large tally can still need more.
