# Deleted tests and their successors

Date: 2027-01-09. Status: checked in part.

Between ee36c88 and c5aac43, redesigns deleted six scenarios and many Go tests. A review of weakened tests had no time for them.

## Scenarios

Their demands were compared by reading.

| deleted | successor | as strict? |
| --- | --- | --- |
| `a-survivor-hears-of-a-node-that-was-added-later`, `learner-that-waited-never-catches-up` | `a-voter-that-was-away-waits-for-its-successor` | The demand is the same: a save that only newcomers hold survives. The node that was away is now a voter, and was a learner |
| `survivor-blames-a-node-of-its-own-history` | the same | Likewise: one history is not taken for two |
| `survivors-do-not-refuse-a-voter-of-an-abandoned-history` | `survivors-take-a-learners-ledger-only-of-their-history` | Yes, and it checks the files too |
| `a-survivor-with-no-ledger-checks-its-leaders` | `a-survivor-with-no-ledger-takes-none-from-before-a-restore` | Yes, but its last check sleeps for 15 s, where the old one waited for the node to decide |
| `prober-saves-a-hosted-gets-file` | none | Its cause is gone: the mount starts no program but `fusermount3` |

## Go tests

These were compared by name only, which shows no successor to be as strict.

| commit | what went | what came |
| --- | --- | --- |
| 5ef450d8 | certificates, endorsements, admissions and appeals | fewer tests of the same forks, against the charter. `TestASmallNoteCannotFillItsReadersMemory` has none: it was about endorsements, which notes no longer hold |
| ebe7ce15 | `--lost` and `--trust-disk` | tests and scenarios of `node rebuild` |
| e4550169 | patching a ledger | a like-named test for all but `TestMalformedBasesAreRefused`, whose nearest is `TestNothingIsTakenThatDoesNotMatchTheHead` |
| 19e0f5d0, 3f66ece2 | quick reads, and sealing first by default | like-named tests of receipts and pins |
| 7ebe9d56 | watching other programs | **weaker tests**, below |

Three demands were lost in 7ebe9d56. Each is an open bug again, with a scenario that is expected to fail.

| deleted | now |
| --- | --- |
| `TestALostLockTakesNoOtherProgramsWrites` | `lost-lock-fails-a-bystanders-close` |
| `TestAnAsynchronousWriteWithNoAppendAtAFormerEndGoesThere` | `write-with-noappend-at-a-former-end-lands-elsewhere` |
| `TestAnAppendThatComesInPartsStaysWholeWhereItsCallCannotBeSeen` | `anothers-append-lands-inside-a-synchronous-writev` |
