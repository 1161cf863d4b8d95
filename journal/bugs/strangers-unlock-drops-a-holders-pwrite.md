# A stranger's unlock dropped a holder's write

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fixes for late edits. The holder got `EIO`, where c5aac43 had saved its write.

**Cause.** Any exclusive unlock on the mount made the draft [late](unlock-does-not-save-a-childs-file.md), also for the previous holder's edit.

**Fix.** The writes of a present holder and its descendants are not late for a version that the device had heard of before that unlock. No next holder can have saved that, unless the lock was lost, which is left out.

**Test.** `strangers-unlock-drops-a-holders-pwrite`, which its finder saw fail at 6abfa792, and `strangers-unlock-drops-the-pwrite-of-a-holders-child`, which was seen to fail without the part for descendants.
