# A dead process's lock lasted while its device went on saving

**How it showed.** In a test of one node's decision: a process had died with a lock, and a later one on the same device made saves whose blocks took long to check. Nobody could take the lock meanwhile,
though nobody would ever renew it. A large copy to a slow object store would have kept it for hours.
A [reviewer of the nodes' fixes](../reviews/reviewing-the-nodes-again.md) found this bug.

**The cause.** [A check protected the locks](a-long-check-cost-a-holder-its-lock.md) of all of its device's incarnations.

**The fix.** It protects only those of the incarnation that signed the update.

**The test.** `TestACheckProtectsOnlyTheLocksOfItsOwnIncarnation`.

**The cost.** The nodes' news of a check also names the incarnation.
