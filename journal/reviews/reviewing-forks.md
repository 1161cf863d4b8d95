# A review of the fixes for forks, notes and protected directories

Date: 2027-01-05. Status: current.

The fixes were attacked as the servers would, with and without a colleague's help.

## Findings

| finding | state |
| --- | --- |
| A process that is rolled back with its memory [was called consistent](../bugs/a-fork-was-called-consistent.md) across a fork. | fixed |
| A fork of a copied home [is only unproven](../bugs/a-fork-was-only-unproven.md#what-is-left-copies-of-a-home). Since every run declares itself, that includes a forked copy, which used to be proved. | open; a trial fix only narrowed it |
| A note of a made-up generation [prevented recovery](../bugs/a-made-up-generation-prevented-recovery.md) for good. | fixed |
| One colleague could [swell the floors](../bugs/one-colleague-swelled-the-floors.md) without bound. | fixed |
| A slow disk [stopped listing ahead](../bugs/a-slow-disk-stopped-listing-ahead.md). | fixed |
| The attack `withhold-proofs` also took out the table of copies. That makes a reply false, so the campaign failed whenever a run began during it. | the attack is mended |

## What held

When run: the simulator's 1,500 schedules, the hostile mode's trials and the short campaign.

By reading only:

- "Forked" rests on heads and vectors, and never on the table of copies. So a busy team can turn "consistent" into "unproven", but hides no fork between devices without copies.
- Admissions that are replayed or given another place do not restore a removed administrator. A colleague with a revoked administrator's key can still raise a false alarm.
  Her note is the same as an honest one from a branch where that key rules, so to refuse it would hide that fork.
- A device that has never worked refuses a note from a node that its invitation lacks. It says so, and has given out no result.
- A displaced note of one run is extended by that run's longest.
- A restore cannot link an outsider's file into a protected directory by its ID, since the writer's own rehearsal refuses that.

A swap during `rule set --protected` was not tried. It fails the parent's listing until the rule is removed, and shows nothing false.

## Changed tests

The history checker's rule for undecided notes had become too loose in one case: a report of tampering anywhere excused exchanges that missed a split which only three answers show. It no longer does.
[The old rule](../bugs/a-fork-was-called-consistent.md#the-tests) cannot be met when proofs are withheld.

These are as strict as those that they replace:

- `TestAMadeUpHeadCannotBeLivedDown`, `TestAnUnsealedReadsHeadIsWrittenDown` and those in `client/seal_test.go` are about unsealed results, and the default has tests of its own.
- `TestLaterOperationsDoNotPutOffASeal` and `TestAWithheldPickStallsTheDeviceEvenAfterARestart` would pass for the wrong reason if they waited for a seal.
- `TestFloorsAreBoundedAndNoAuthorsNewestIsDropped`, `TestNotesOfAnEarlierGenerationAreStale`, `TestDamageToAnySyncedEntryIsAnError` and `TestMalformedWitnesses` demand more.
- `TestTheJournalForgetsWhatLeavesTheTableOfCopies` drops a bound on bytes, which the table's 16 entries now keep.

This review changed some too. `TestACopyIsNeverConsistentAcrossAFork` wanted "forked" for a forked copy, and now wants "unproven": it had the other branch make no declaration, which no longer happens.
`TestEachRunThatSignsNamesItselfOnce` and `TestInALargeTeamOnlyTheFirstStructureOfARunDeclares` replace a count of declarations. Forged replies now show the table, and the test vectors were made again.

## A second reading

It covered the fixes above, and [those for time limits](../bugs/timeouts-ended-work-that-advanced.md).

| finding | state |
| --- | --- |
| An update was [saved on an old check](../bugs/an-old-check-passed-for-lost-blocks.md) of blocks that had since been lost. | fixed |
| Made-up notes can [still prevent recovery](../bugs/a-made-up-generation-prevented-recovery.md), in two ways. | fixed since |
| The false alarm from a revoked administrator's key, and the forked copy that used to be proved, had no tests. | marked, and since fixed: [the alarm](../bugs/a-revoked-key-raised-a-false-alarm.md), [the copy](../bugs/a-fork-was-only-unproven.md#a-copy-that-knows-itself) |

Reading found no way to "consistent" across a fork, and no false alarm among honest parties. A replay counts as progress by the times that users
have signed, so servers and a colleague who backdates can keep a command from timing out. That [cannot be told from a long true history](../bugs/backdated-updates-defeat-a-timeout.md).

The planted bug "notes never clash" now makes two edits, and the campaign catches it. With the first edit alone it finds nothing, since servers answer during its exchanges
and so prove the fork. `TestNotesShowAFork` catches that edit.

`TestAChangeUnderALateLeaseEndsTheStaleView` wired up the fix by itself, and now uses the mount's wiring.

## Earlier doubts, settled

| doubt | outcome |
| --- | --- |
| A note is dropped once 256 wait. | True, and [fixed](../bugs/a-note-that-could-not-be-used-was-dropped.md). |
| A revoked administrator's branch hides a fork from both sides. | True, and fixed there too. |
| Chosen bytes make a torn journal look damaged. | True, and [fixed](../bugs/chosen-bytes-ended-a-note.md). |
| One node holds a session with padding, or voids every update. | True, and fixed: see `TestADeviceLeavesANodeThatVoidsItsUpdates`. |
| An amendment that finds its change made succeeds with no seal. | [Fixed](../bugs/a-fork-was-called-consistent.md) together with "not saved". That was read, and not run again. |
| One node drops a newcomer's grant, or spoils older ones. | An amendment now signs its grants, and honest nodes void it with any others: see `TestAnAmendmentIsVoidWithoutTheGrantsThatItSigned`. |
| A quick read's head keeps its generation across a `resume`. | Such a reply is refused: see `TestAHeadThatAReadRestedOnCannotLieBeyondAResume`. |
| One node that shows too few amendments fails `recover`. | Reproduced, and [fixed](../bugs/one-node-hid-a-resume.md). |
| One node that says it holds every block voids each large save. | Reproduced, and [fixed](../bugs/one-node-fails-every-large-save.md). |

The fuzzers for notes and journals now choose every field of a head. `FuzzNote` has a colleague sign any note at all, and demands that it raise no alarm and leave no false floor.

## A third reading

It covered endorsements, the notes that bind a recovered device, landmarks, long introductions and the mark of a copied home.

| finding | state |
| --- | --- |
| `--save-again` lost what had been written through a link: [after a removal that it left](../bugs/save-again-overwrote-a-write-through-a-link.md), and [in three more ways](../bugs/save-again-wrote-through-links-that-were-gone.md). The recorder found these. | fixed |
| With a revoked administrator's key, the servers could [hide a fork in two ways](../bugs/endorsements-hid-two-forks.md). | fixed |
| One node [failed every large save](../bugs/one-node-fails-every-large-save.md), also by dropping blocks that it had taken. | fixed |
| After a restore, a colleague with such a key can [raise a false alarm](../bugs/a-revoked-key-raised-a-false-alarm.md#after-a-restore). | fixed since |
| The false alarm of an older node's client. | cannot happen, since the two do not talk |
| Journals of version 4 and notes with endorsements were not frozen. | they are, as `v4` |

Nine fixes were taken out one by one. Eight tests failed as they should, with each new case of `TestSavingAgainKeepsWhatACopyOfAHomeSavedOnTheOtherSide`.
`TestANewcomerFromALargeApprovalCanCallAcrossAFork` passed without the larger allowance, since 80 enrolments fit in what any stranger may send. It now has 160, and fails.

`TestNotesNeedAServerOnceDeclarationsAreNoLongerCounted`, `TestOneExchangeProvesTheForkOfACopy` and those in `made_up_note_test.go` are as strict as they were.
The second now marks its copy as one that knows itself. A copy that cannot know is `copied-home-fork-is-only-unproven`.

`TestMetricsAndHealth` failed about one run in ten: it asked for `/readyz` while a new node still counted as refilling. It now waits for that to end, and demands the same.

By reading only, these held: the count of undeclared structures cannot fall on one history, landmarks stay within their limit, and an introduction costs a listener no more than its 2 MiB allow.

These doubts have [since been reproduced](#a-full-review-by-someone-new). Each needs a revoked administrator's key.

- A home from before endorsements has none for a node that it already knows, and does not know that it lacks them. If it was on a thief's branch by then, colleagues refuse its notes.
- If a thief's branch split off before a true resume, raises the generation further, and admits its node in the name of Bob, a former administrator, then Alice leaves out his endorsement and he takes her note for stale.
- A colleague can put the true resumption beside a head of her own node. If Bob has not heard of the revocation, that note binds his recovery until an administrator resumes again.

## Attacking `--save-again`

About 2,100 random histories of one device and a colleague were run in one process, with links, moved and removed directories, interruptions, second runs, work on the chosen side before the resume, and two recoveries.
They were judged as the recorder's `recovery` profile judges, but the colleague also moved, linked and removed. That driver is not in the project. The last 233 ran on the final code, and lost nothing.

| finding | state |
| --- | --- |
| Six more ways to [lose a save through a hard link](../bugs/save-again-wrote-through-links-that-the-device-never-had.md). | fixed |
| After two restores, [unchanged files were taken for changed](../bugs/save-again-took-files-for-changed-after-two-restores.md). | fixed |
| [A backup gave up during an election](../bugs/a-backup-gave-up-during-an-election.md). | fixed |

No existing test was changed. Protected and private directories were not attacked. If a device saved between two recoveries, its newer version of a linked file can end as `NAME.cut-off`, and its older one keep the name.

## A full review by someone new

It was held as the servers, with working exploits. **It found ways to hide a fork, and one way to forge a protected directory.** All but one are fixed, so another review is due.

| finding | who it takes | state |
| --- | --- | --- |
| What a writer signed for one protected directory [was shown in another](../bugs/a-link-spoke-for-another-directory.md). | the servers and two users | fixed |
| A branch from before a true resume [hid its fork](../bugs/notes-could-not-prove-their-policy.md). This was the second doubt above. | the servers and a revoked key | fixed |
| So did a node that a device knew with no endorsement: from its invitation, or in an old home. This was the first doubt. | the same | fixed |
| So did a newcomer on each side, where each administrator had revoked the other. | the same | fixed; open if both joined with older programs |
| A raised generation and a made-up vector left a fork unproven. | the same | fixed |
| A recovered device [used its counters again](../bugs/a-recovered-device-used-its-counters-again.md), which left a fork unproven, in two ways. | the servers alone | fixed |
| A true resumption beside a made-up node [bound a recovery](../bugs/a-made-up-generation-prevented-recovery.md#a-true-resumption-beside-a-made-up-node). This was the third doubt. | a colleague and a revoked key | fixed |
| The known [false alarm after a restore](../bugs/a-revoked-key-raised-a-false-alarm.md#after-a-restore). | the same | fixed |

The argument that a copy's fork cannot always be proved [was checked, and holds](../bugs/a-fork-was-only-unproven.md#a-second-reader).

With the servers alone, 800 random forests showed every fork between every pair of devices, and raised no false alarm. They have no copies of homes, and order no structure twice.
No way was found to get "consistent" across a fork, or to take a device back to an older version. That rests on reading the journal's code and the paths by which reads, saves and refusals finish.
Mounts, leases and locks got no new attack: they finish through the same seal, and only their existing tests were run. Landmarks play no part in a verdict.

These doubts were not reproduced. Each needs a revoked administrator's key.

- A thief who revokes Alice on Bob's branch makes Bob turn her calls away, so their notes must be swapped by hand.
- A thief can make Bob's admissions longer than the 16 MiB that a note may have. Its reader is told so, and has no alarm.
- An invitation leaves out an endorsement whose own policy was cut off, so a newcomer may have none.

## A second full review

It was held as the servers, by someone new, with working exploits. **It found three more ways to hide a fork, each with a revoked administrator's key. It found none for the servers alone, none to take a device back, and none to forge a protected directory.**

| finding | state |
| --- | --- |
| [A change of signer](../bugs/a-change-of-signer-hid-a-fork.md) between writing one note and reading the other hid a fork from an older home. | fixed |
| [Over 8 MiB of amendments](../bugs/a-long-lineage-hid-a-fork.md) hid a fork from any home. So did a vector of megabytes. | fixed |
| Two devices with old invitations [refused each other's notes](../bugs/notes-could-not-prove-their-policy.md#two-devices-with-no-endorsements). The third doubt above is the same case. | fixed |
| That fix lets a revoked key raise [a false alarm](../bugs/notes-could-not-prove-their-policy.md#what-is-open) in such a home. | open, and marked |
| Long admissions made a note unreadable. This was the second doubt. | fixed |
| A device that the thief has revoked is turned away over the network. This was the first doubt. To take its notes would undo the only cure for a colleague who sends false ones. | [fixed later](../bugs/a-thief-stopped-gossip-by-revoking.md), in part |
| Notes with a lineage, invitations with endorsements and links that sign their path were not frozen. | they are, as `v5` |

These held when run:

- No lock, lease, refusal or read came without proof of its fork, to a program or through a mount, though the servers ordered what they could on both sides and held back seals (`results_test.go`).
  With `seal auto` forced, all of those tests fail but three of the mount's.
- A longer branch, a false epoch and a false horizon took no device back: under a lease, after a restart or after `recover`.
- An upgrade of apply between a link's signature and the link, a change of its rule, and a restore from before the upgrade raised no false alarm. A protected directory cannot be renamed.
- Folders, homes, a note and an invitation that `871394b` wrote were read. Invitations of `17496af` have the same layout.
- 2,000 random forests passed, half of them with old invitations. They now also demand that a stale note raises no alarm if there is no thief.

If the thief resumes between the writing of a note and the reading of the other, both can be stale. Each reader is told to ask for a new note, and that shows the fork (`TestTheNoteThatAStaleOneAsksForShowsTheFork`).

With 4,000 users in as many amendments, a note is 1.7 kB until a key loses its office or a generation begins. From then on it is 1.2 MB, which needs a file or a pipe. No colleague can make it longer without an administrator's key or enough vouchers.

The changed tests are as strict as before, but for one thing: `TestANodeThatTheReaderLacksCountsOnlyOnAnAdministratorsWord` no longer wants an alarm for a note with no lineage.
That is right for a colleague's note, and was the gap that the long lineage went through. The forests excuse a made-up vector only between two devices for which its voucher is still in office, which the threat model allows.

The simulators run version 3 of apply, but have no protected directories.

## A third full review

It was short, and covered the fixes of the second: `verify/refusal.go` and the shortening of notes. **It found four ways to hide a fork, and left two open.** Each needs the servers, a revoked administrator's key and over 8 MiB of amendments.
It found none for the servers alone. It found no way to forge a protected file, but made no new attack on one: these fixes do not touch that code.

| finding | who it takes | state |
| --- | --- | --- |
| Long amendments on both sides [hide a newcomer's fork](../bugs/a-long-lineage-hid-a-newcomers-fork.md#a-colleagues-long-lineage). On the honest side alone, they hide that of an older home. | the servers and a key that is later revoked | fixed later |
| On the thief's side alone, they [hid the fork of a newcomer, and of a recovered device](../bugs/a-long-lineage-hid-a-newcomers-fork.md). | the servers and a revoked key | fixed |
| With long amendments, two restores lead to [a false alarm](../bugs/stale-notes-raise-false-alarms.md). This cost was known, and had not been run. | nobody | fixed later |
| There, a lost change of settings lets a colleague raise one. | an ordinary colleague | fixed later |
| A lost dismissal leads to one in an older home, in a team of any size. | nobody | fixed later |

One restore raised no false alarm in a newcomer with long amendments. By reading only, an ordinary colleague can neither lengthen a vector nor make up a note's signer, and no node can change its key.

The changed tests are as strict as before. The test of two old invitations still demands an alarm on one side, and now allows no server to help. The random forests kept their seeds and demands, run on the present version of apply, and gained two settings.
They have no long amendments and only one honest administrator, which is why they missed all of the above. They also let a thief's stale note raise an alarm.
