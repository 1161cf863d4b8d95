# A handover still left nobody to resume

Date: 2027-01-06. Status: current. Fixed, except for a device that has missed the handover. A tester of [the first fix](nobody-could-resume-after-a-change-of-administrator.md) found the cases that it had missed.

**How it showed.** After a backup, Ada handed over to Dave, and the cluster was restored. Her `user admin dave yes` was refused, and the alarms stood, in two cases:

- The backup had a second device of Dave's, which had been revoked since.
- Her device had not worked since her demotion. She could only `resume`, and if that set a rule again, Dave could not resume after her.

**The cause.** The command refused rather than give a revoked device every key. And it served only a device that knew of its demotion.

**The fix** (`client/handover.go`). The amendment that appoints him also revokes those of his devices that hers knows as revoked. It is still refused if he has one that she does not know, or would be left with none.
A device that takes itself for an administrator's can now make that amendment too, if he is no administrator on the servers' history. Its alarm stands.

Such a device may not know that he too was demoted. That was tried: a colleague who knew it refused his `resume`, and a true administrator's `resume` demoted him again.

**The test.** The scenario `nobody-can-resume-after-a-handover-with-a-lost-phone` has both cases, and fails without the fix.

**The cost.** An administrator's `user admin USER yes` can now amend the servers' history under an alarm. No format changes.
If that command is the first of her device to meet the restored servers, it only raises the alarm and exits with 4, as any command does. She then runs it again.

## What is left

Bob saved after the backup, and has not worked since before the handover. His device knows only Ada as an administrator, and refuses Dave's `resume` (`device-that-missed-a-handover-cannot-recover`, expected to fail).

No fix was tried. An alarm may end only on the word of an administrator whom the device already knew, and the restore has destroyed the amendment that would have told it of Dave.
The way out, which the scenario checks, is for Ada to recover, for Dave to make her an administrator again, and for her to resume. He can demote her once Bob has recovered. If she cannot be trusted with that, Bob needs a new home.

A tester of this fix saw one more case, once. If Ada has not heard of her demotion and runs `resume` before she appoints Dave, a rule that her `resume` sets again still keeps him from resuming. It has no test.
