# The holder of a lock file that two had created was not fenced after a kill

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of locks. Its home saved over the next holder's work.

**Cause.** Its [inode number changed](the-second-creator-saw-its-inode-number-change.md) with the lock, so the next process found nobody who had that file open.

**Fix.** The number stays.

**Test.** `holder-of-a-lock-file-that-two-created-is-not-fenced-after-a-kill`, which was seen to fail without that fix.
