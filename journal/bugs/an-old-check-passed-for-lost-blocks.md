# An update was saved on an old check of its blocks

**How it showed.** A client ended while a node stored its update's 500 blocks in S3. The blocks were then deleted from the bucket. A minute later the client sent the update again,
with its blocks. It was saved, and the bucket stayed empty.
A [reviewer of the fixes for time limits](../reviews/reviewing-forks.md) found this bug.

**The cause.** A check [outlasts its session](an-updates-blocks-stopped-its-device.md), and a node kept its success for as long as it ran. Sweeps were no danger,
since an update is void if its check began before their fence. Other losses were.

**The fix.** A success lasts for a minute, or for as long as the check took if that is longer. After that the check is made again, and the blocks are stored again.

**The test.** `TestTheOutcomeOfAnOldCheckIsNotUsed`. The case above takes over a minute, so it was run by hand.

**The cost.** A device that comes back late waits for a second check. A loss within that time still goes unnoticed, like one during the check or just after the save.
