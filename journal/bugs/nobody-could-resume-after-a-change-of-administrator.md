# Nobody could resume after a change of administrator

Date: 2027-01-06. Status: current. Fixed in part: see the end, and [the cases that this missed](a-handover-still-left-nobody-to-resume.md). A tester of the operator's tools found this bug.

**How it showed.** After a backup, Ada appointed Dave and he demoted her. The cluster was restored. Both were told that only an administrator can resume, and every device that had worked since kept its alarm.

**The cause.** Whoever resumes must be an administrator in her own policy, or colleagues would not recover, and on the servers' history, or the amendment would not apply. Neither was both. And a device with an alarm could sign no other amendment.

**The fix** (`client/handover.go`). Under an alarm, a former administrator can run `user admin USER yes` for somebody whom her device knows as an administrator. That appoints him on the servers' history, and her alarm stands.
His `resume` then demotes her again. It warns that she has amended that history, as it would of anybody who has lost her office. A `resume` that is refused now says what to do.

This gives her no new power, since her key was in office on that history anyway. The command refuses if it [would change a rule](a-repeated-handover-spoiled-the-history.md), and in two more cases in which it would do harm:

- The user has a device there that hers does not know, which would get every key. Or all his devices there have been revoked since.
- A true administrator has amended that history. An amendment of hers after his would make it one that nobody may resume.

**The test.** The scenario `nobody-can-resume-after-a-change-of-administrator`, which fails without the fix.

**The cost.** One more step after such a restore. No format changes.

## What is left

If every device of the present administrators was enrolled after the backup, the restored servers know none of them (`nobody-can-resume-from-a-device-newer-than-the-backup`, expected to fail).
Only a key that was in office then can enrol one. If all of those are gone, no fix is possible, since servers that could name an administrator could name their own.

The tester found that an old device which has not heard of its revocation can resume and approve the new one, which then resumes again. Enrolling under an alarm was not tried.
Make a new backup whenever the administrators or their devices change.
