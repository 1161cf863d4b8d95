# A former sweeper's trash is never emptied

Date: 2027-01-09. Status: fixed by [deleting by version](../deleting-by-version.md).

**Found by** reading `Sweep.Run`. It wastes room and requests, and loses nothing.

**Cause.** A sweep that is interrupted, or finds its block wanted, leaves a copy in the bucket's trash, which only the same node removes. If that node leaves, or its part of the bucket passes to another, the copy stays, and each sweep copies it back.

**Why it was hard.** Age alone did not make it safe to remove: the other node may be paused just before its delete, and the copy is then all that protects the block.

**Test.** `TestTheTrashOfANodeThatHasLeftIsEmptied`.
