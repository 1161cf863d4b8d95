# A thief stopped devices from swapping notes by revoking one

Date: 2027-01-06. Status: replaced by [the charter](../the-charter.md). Fixed, unless he also removes its node or [gives it a new one](an-added-node-hides-a-fork-from-an-appeal.md). A [reviewer of the fixes for forks](../reviews/reviewing-forks.md) found this bug.

**How it showed.** The servers kept Bob on a branch where a stolen administrator's key still ruled, and the thief revoked Alice's device there. Bob's device then neither took her calls nor called her, so only notes that were swapped by hand showed the fork.

**The cause.** A revocation decided who may show a fork, though it could itself be part of one. But simply to take a revoked device's notes would undo the only cure for a colleague who sends false ones.

**The fix.** If an exchange is refused, the caller tries the service `forkguard1/appealed-notes` (`gossip/appeal.go`). Whichever end is revoked shows its note first, and the other looks at that without changing anything (`verify/appeal.go`).

- If the note shows a fork, or is of an earlier generation and not on the reader's history, the reader answers with its own note.
- The reader raises the alarm only if a node that still serves has signed the head or the endorsement that shows the fork. It makes none of the allowances of a device that cannot prove its nodes.
- Otherwise the revoked device gets nothing, as before.

**The tests.** `TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOne` has either device call, with and without a resume by the thief.
`TestARevokedDeviceCannotAppealWithAMadeUpBranch`, `TestARevokedDeviceCannotAppealWithARemovedNodesKey` and `TestAHostilePeerChangesNothing` show that a revocation still shuts a device out.
Testers found twice that the first of those made no appeal at all, once because each device turned the other away. It now fails if every appeal is granted. No test yet has an appeal whose note would alarm its reader if it were given by hand.

**The cost.** A refused exchange takes one more connection. A revoked device can send 2 MiB, in one of the two places for long introductions.
One that holds a head from a fork, or one that a restore cut off, can go on reading notes: heads, counters and amendments, which hold no secret that it can open.
If a node has signed a fork for it, it can raise the alarm until that node is removed.

## A device that the thief enrolled

The same reviewer found that a device which a revoked key had enrolled was turned away as a stranger. Such a device can now appeal too. It sends its enrolment, which must lead back to a device that the
reader's policy has, revoked or not (`MayAppeal`). That gives nobody a new right, since whoever holds that device's key could appeal with it. Other strangers get nothing, whatever evidence they hold (`TestAStrangerCannotAppeal`).
The test is `TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasEnrolledOne`. The cost is that a stranger's appeal is read, up to 2 MiB, as his long introduction is.

## Mistakes in the first fix

A tester of the fixes for forks found these three.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| The thief resumed, and the revoked device's side had no amendment. Its appeal was not answered. | Only a foreign policy counted as another history. | Any clash counts. | `TestAnAppealIsHeardFromASideThatHasNoAmendment` |
| The revoked device refused the answer, or found it only "unproven". | The answer had no lineage. | It has one if the other's policy differs, and so has the appeal if that fits. | `TestAnAppealIsAnsweredWithTheLineageThatShowsAFork` |
| After an honest restore, a revoked device raised the alarm with a new head and a standing that was cut off. | For a while, notes could hold a standing of an earlier generation. | [That was undone](a-resume-hid-a-fork-from-one-exchange.md). | `TestAStandingOfAnEarlierGenerationFramesNobody` |

`TestARevokedDeviceGetsNoNoteAfterAResumeThatCutNothingOff` shows that an old note alone gets no answer.

## What is left

If the thief has also removed the node that signs Alice's heads, Bob answers but raises no alarm. She then finds the fork, unless her generation is later than his
(`TestDevicesFindTheirForkOverTheNetworkThoughAThiefHasRevokedOneAndRemovedItsNode`, expected to fail). The same can hold for [a node that was admitted on her side only](an-added-node-hides-a-fork-from-an-appeal.md).

No fix is possible that keeps the cure. That test has the very same set-up as `TestARevokedDeviceCannotAppealWithARemovedNodesKey`, in which the revoked device is the thief's.
If Bob raised the alarm there, whoever once stole a node's key and a device's could stop every listening device again after each recovery.
If Carol raised it, she would do so after an honest restore that has cut off her revocation, whenever she called a device that is still on the lost history (`TestTheAnswerToAnAppealRaisesNoAlarmIfARestoreCutItOff`, with the same set-up again).
To finish nothing until there is proof would not help. The servers on each side can prove that side's history, and honest ones can prove no more.

Devices that [each turn the other away](devices-that-turned-each-other-away-missed-their-fork.md) now find their fork too.
