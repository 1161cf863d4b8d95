# A rename and its refill as one update

Date: 2027-01-10. Status: replaced by [saving a state again](saving-a-state-again.md).

**Problem.** `recover --save-again` repeats `mv log log.1; write log` one change at a time. If the second is refused, the name gets a copy of what it had.
But a rename frees no room, so a full quota refuses that copy too, and a name that both histories had stays empty.

**What we had.** A forecast added up the room that the changes would use, and left the rename if they would not fit. It was a second, rougher copy of the servers' accounting, and had four open bugs.
It missed refusals by rules, and a moved directory's contents, and so emptied names. It also charged the wrong user or directory, and so refused what fitted.

| option | |
| --- | --- |
| Mend the forecast | No forecast of room shows a refusal by a rule, or a colleague's save. |
| Undo the steps once the refill is refused | An undone write or removal comes back as a copy, which parts hard links, and looks like new work to colleagues who recover later. A kill in between needs a log of its own. |
| Have the servers rehearse the steps, with a last change that always fails | Quotas are judged at an update's end, which it would never reach. |
| **One update** | Chosen. A refusal changes nothing, and the servers are the only judge. |

The first three were weighed by reading, and not built.

**How.** Each step decides by what it finds in the tree, so the steps of a *span* run against a *stage*, which gathers their changes and shows the tree as they would leave it. The rules of the steps are untouched.
If the servers refuse one change by a rule, the span is staged again with that one left. If a quota refuses it, its renames are left, with all later changes to their paths.
The estimate was 150 lines. It took about 600, for 150 of the forecast, since the stage must follow hard links and moved directories.

**A kill** between the update and the note of it was why an earlier attempt held nothing back: the next run would take `rm f; write f` for undone, and remove the new version.
So a span's steps are logged as one record, with a witness: a version that the update leaves in place. The witness's stamp gives all the others.

**Only under a quota.** Without one the copy always has room. A span is then no safer as one update, and a refusal would cost a second upload.

**A span of over 4,096 changes** fits no update. Nor does one that is only partly in a protected directory, which our first version missed, and a random history showed. Such a span goes one by one, and only if there is room for all that it saves and a copy of all that it renames. That refuses some that would fit.
A colleague who fills the quota meanwhile can still stop it halfway. The old entry is then whole under its new name, the rest stays in the list, and the command fails.

**Tests.** `TestAQuotaWithRoomChangesNothingInRandomHistories` plays each history with and without a quota, and so holds the stage against the real tree.
The others are `TestSavingAgainLosesNothingInRandomHistoriesUnderAQuota`, `TestSavingAgainGoesOnWhereverASpanWasStopped` and `TestSavingAgainDemandsRoomForASpanThatFitsNoUpdate`.
