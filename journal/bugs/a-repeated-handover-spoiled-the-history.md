# A repeated handover spoiled the history

Date: 2027-01-06. Status: current. The harm is fixed, but in one case nobody can resume. A tester of the operator's tools found this bug, which [the repeated handover](nobody-could-resume-after-a-change-of-administrator.md) and [its extension](a-handover-still-left-nobody-to-resume.md) had caused.

**How it showed.** After a restore, Ada's `user admin dave yes` succeeded under her alarm. Dave's `resume` then said that she had changed rules, which cannot safely be undone. The cluster had to be restored again.

**The cause.** Every amendment looks after the anchors of protected directories, and an anchor travels with its whole rule. Hers set one if it revoked the device that had last saved there, and cleared any that was out of date.
Nobody may resume after a former administrator has changed a rule. That must stay so, since an anchor accepts a link with no signature.

**The fix** (`client/handover.go`, `internal/device/serial.go`). The amendments of that command leave old anchors as the backup has them, for the `resume` to clear. If one would still carry a rule, the command fails before sending it.

**The test.** The scenario `repeated-handover-leaves-rules-alone` has both cases, and fails without the fix.

**The cost.** The command is refused in the case below. No format changes.

## What is left

If a device of Dave's was the last to save in a protected directory before the backup, and has been revoked since, Ada cannot appoint him, so nobody can resume (`nobody-can-resume-if-a-lost-phone-saved-last`, expected to fail).
No fix for that was tried. To leave the device enrolled would give it every key, and to revoke it with no anchor would leave readers with nobody's word for the directory.

If a writer of that directory has a device with no alarm, a save there from it lets the command succeed, as the first scenario checks.
