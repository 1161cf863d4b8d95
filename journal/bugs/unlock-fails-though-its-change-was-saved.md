# An unlock fails though its change was saved

Date: 2027-01-09. Status: open.

**Found by** an independent check of the mounts' record. The unlock gave `EIO`, and another machine had already read the change. c5aac43 does the same.

**Cause, by reading.** `dropFenced` counts unrelated programs' dropped drafts against a lost lock, and `saveUnder` then fails the unlock. No fix has been tried.

**Test.** `unlock-fails-though-its-change-was-saved` is expected to fail.
