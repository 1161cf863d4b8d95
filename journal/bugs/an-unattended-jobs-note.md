# An unattended job's note, or a copied home's, did not prove its fork

Date: 2027-01-09. Status: open. Fixed within a trail's reach; beyond it, no affordable fix exists.

**Found by** a review of the manual against the promise of one exchange. With no server, a colleague whose history had gone on by a few epochs was told "unproven".
So was she for an honest note in a team of over 64 devices, once its pin had ended.

**Cause.** She had forgotten what her history was at the size of that note. [Jobs have no pins](../countersigning-jobs.md), and a copy of a home ends the original's.

## What was built

A **trail**: each device keeps the hash of every epoch that it passes, and accepts no jump without those that it has missed, up to a reach.
Whoever has the longer history then computes her root at the other's size. That needs no pin, counter or voucher, so it judges jobs, killed jobs, copies and cloned processes alike.
The evidence is the `Split` that a server's proof would have given.

- The side with the shorter history needs that proof too. A note has the last 64 epochs, and an answer has the way from the other's head: in the same exchange over the network, and in any note after `compare`.
  That also serves a note which leaves out a window of over 60,000 pins.
- The trail is in two files beside the journal, and is not synced. It is believed only if it hashes to the device's head, so damage can give "unproven" and nothing else.
- The hashes come in the reply. Servers could simply refuse a later call for them.
- Jobs get none that they have missed: a hundred that start each second would be sent up to 50 MB a second.

## What it costs

`go test ./internal/core/verify -run - -bench LongestTrail`, one run on four cores of a shared machine. The time is for making, coding and checking one reply.

| a device that has missed 16,384 epochs | bytes | ms |
| --- | ---: | ---: |
| with no hashes, as before | 881 | 0.3 |
| with them | 525,139 | 8.2 |

So a missed epoch costs 32 bytes and 0.5 µs. A device at work was sent as much before. Each reply adds one write with no sync, a home grows by up to 9 MB, and a note by about 3 KB.

## Why the reach has a bound

A cluster under load makes [470 epochs a second](../pacing.md). From the figures above, a trail with no bound would cost each device:

| absence | epochs | before its first answer |
| --- | ---: | --- |
| 2 s | 940 | 30 KB, which the brief rules out for a small write |
| an hour | 1.7 million | 54 MB, 0.8 s of CPU |
| a day | 41 million | 1.3 GB, 20 s of CPU; and as much disk each day, for ever |

No cleverer encoding helps. [To judge any of k heads](a-fork-was-only-unproven.md#what-is-left-copies-of-a-home) she must hold some bits about each, and the servers choose k.
So the reach is 2^20 divided by the number of devices, and at most 16,384. Among 4,000 that is 8 KB.
**Servers that know this can still get "unproven"**, by adding that many empty epochs while she is away, or 260,000 while she is connected. At the peak a large team passes both by itself, in half a second and in nine minutes.
She then finishes nothing until a server answers, which raises her alarm.

These were weighed, and not built:

| way | why not |
| --- | --- |
| A pin for each job, for ever. | 36 bytes a job on every device, so 300 MB a day at 100 jobs a second. It does nothing for copies. |
| Pins that end, or numbers that are used again. | The model refutes both. |
| Everybody keeps every 1,024th root for ever, and a job waits for the next. | A quiet cluster must make 512 empty epochs for each job's command, which every later job replays. It does nothing for copies or killed jobs. |
| Short fingerprints in place of hashes. | She cannot check them against her head, so servers would send those of the job's branch. |
| The job waits for somebody who stays. | That is a countersigned token, the default once two listeners are named. |

**A note that leaves out its window** is fixed at any distance, since there she does hold the pin. Her answer has the window with only those pages of the pins' tree that lead to the other's head and receipt,
and their siblings: about 20 KB for each. They prove the pin or its absence. Pages that are left out prove nothing, so she cannot raise a false alarm, and such a note is never "consistent".

**Tests.** `an-unattended-jobs-note-does-not-prove-its-fork`, `a-copied-homes-note-does-not-prove-its-fork`, `TestANoteWithNoWindowShowsAForkBeyondItsTrail` (which failed without the pages), `TestAnExcerptAboutOtherPinsProvesNothing`, and `trail_test.go` in `verify` and `device`.
The limits that are left: `TestAJobsForkBeyondTheTrailHoldsItsReaderUntilAnAnswerRaisesTheAlarm`, `TestOneAnswerJoinsAnHonestNoteFromBeyondTheTrail`.
