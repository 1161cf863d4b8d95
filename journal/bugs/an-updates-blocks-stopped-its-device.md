# An update whose blocks took long stopped its device for good

**How it showed.** With an S3 that takes 50 ms a request, `put -r` of 2,500 small files never ended, and the device could save nothing more.
So it went with a file of 16,384 blocks, with a store that had fallen silent, and with 40 KB that were saved after a `node add` with a mistyped address.
In the last case the only administrator could not remove that node again.
A reviewer of the servers' storage found this bug at commit 17496af.

**The cause.** A node had 5 s to store an update's blocks, and a device left a node after 4 to 32 s. The update was then neither saved nor void,
and the next session began the work again. All of the device's later structures waited behind it.

**The fix.** The check of an update's blocks (`front/check.go`) has no limit while it advances. After 20 s without progress, on a node that is ready, the update is void.
The check goes on when its session ends, and the device's next session at that node gets its outcome. The node tells the device of its progress, in a new frame.
The device believes that for 50 ms a block, at all nodes together, since it cannot verify it.

**The tests.** `TestAnUpdateIsSavedHoweverLongItsBlocksTake`, `TestWorkOnAnUpdatesBlocksOutlastsItsClient` and `TestSmallSavesGoOnAfterOneThatNeededASilentStore` in `node`,
`TestANodeIsBelievedToBeCheckingOnlyAsLongAsTheBlocksNeed` in `device`, and the scenario `adding-a-second-node-can-lock-the-administrator-out`.
Without the fix, the one about a silent store fails only by chance, since two limits of 5 s raced.

**The cost.** The session has one more kind of frame. A dishonest node can hold an update for 50 ms a block, which is 100 s for a gigabyte.
A user can have a node keep 32 MB more, for checks whose sessions have ended. As before, a device's seals and renewals wait behind the update, but [that costs it no lock](a-long-check-cost-a-holder-its-lock.md).
