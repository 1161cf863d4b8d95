# Attacking pins

Date: 2027-01-08. Status: current.

**The question.** [Pins](../pins.md) had just replaced a seal before every result. Can servers hide a fork or get a stale result given out, and can a colleague frame them?
The verifier, the gate, the journal and the nodes' table of pins were read against the rules. Each suspicion that lasted became a test.

## Found

| what | the fix | test |
| --- | --- | --- |
| **A hidden fork.** No rule makes servers drop a pin. A device replayed 400,000 empty epochs in 7 s, with no voucher's help, and its note was then 17 MB, which nobody takes. | A note leaves out a window of over 2 MiB, and keeps its receipt. | `TestASwollenTallyHidesNoFork` |
| A device accepted more pins than its journal's reader takes. | That is a bad proof. Pages count their cells as they are hashed. | `TestATallyBeyondItsLimitIsRefused` |
| A newcomer has its number from the servers, so its first receipt could pin for somebody else. | The number must be that of its key. | `TestAReceiptForAnotherDevicesNumberIsRefused` |
| **A false alarm**, on an upgraded file system. A plain user whose enrolment was cut off spliced it with the appointment of the next holder of her number. | An endorsed device keeps the name that its user had then. | `TestEndorsementsOfTwoHistoriesMakeNoAdministrator` |
| **A backup that would not open.** The journal now overwrites its padding, so a slow copy can hold zeros and then synced records. Of 60 copies of a busy journal by a `tar` that stalled for 0.3 s, 6 were "damaged". None of 600 fast ones was. | A copy ends at such a hole. In the original it is still damage. | `TestACopyThatTheJournalOvertookOpensAsAnOlderOne` |

For the first, these lost:

- Refuse a tally that no note can hold, or raise the author's alarm. Killed devices leave pins with honest servers too, and would stop everybody.
- Send only the page of pins that the reader needs. That keeps both verdicts, but a note by hand does not know its reader.

The price is that only the longer side is sure to be told "forked". Where that side must refuse the other's note or leave out its receipt, which takes a stolen key or a resume, the shorter side has only its floor.

## Not found

- **Real processes, four runs**: 16 and 70 devices, and 70 on data from ee36c88 and from d58e7d3d. A writer and five readers worked while nodes were killed, wiped, paused and cut off. 992 readers were killed after 10 to 160 ms.
  None of 2,045 other reads was stale, and none of 302 comparisons of old notes raised an alarm. After a fork by copied node folders, all 80 comparisons said "forked" with no server, for a save, a read, a refusal and a `log`.
- **Restore, resume and rebuild.** Devices from before the backup, two of them killed in `watch`, had no alarm and went on. Those from after it were told "forked".
- **Signatures.** The table confirms only what meets the cofactorless equation, which implies ZIP 215's, and leaves the rest to the plain check. Both agree with batches of 4 and of 101 on keys and signatures of mixed order.

Leases, locks and protected directories were only read, and no power was cut.

## Left

- A whole tally must fit a frame. By arithmetic, newcomers get no answer from about a million pins on, which is before the limit of four million.
- [The argument](../a-note-carries-its-endorsements.md) that a fork behind two revoked keys can raise no alarm holds. That endorsements end with the first resume is a choice: it trades that fork against a stolen key's false alarm.
