# Under `--stale`, opening a hard-linked file could fail

**How it showed.** The mounts' recorder saw one `open` for writing fail with `ESTALE`, while two other machines were saving the file. Nothing was lost.
With a second program that reads the file by both names, about one open in ten failed. None did without the second name, or without `--stale`.
The mounts' recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**The cause.** `confirmNewest` answers `ESTALE` if the file has a newer version, and the kernel then tries once more.
The mount knew that second try by the thread and the node's path. A node with several names can have another path each time, so the second try was refused too.

**The fix.** The second try of a linked file is also known by the file's ID. Its lookup is fresh by any of the names, because `confirmEntry` ends a view that shows an old version of a linked file.

**What an attack on the fix found.** A second try can end without an open, and then leaves its mark on the thread.
At first a linked file's mark made every lookup of that thread end the whole mount's view. And a mark from before the file was linked let an open by the new name take an old version.
The check in `confirmEntry` has put an end to both.

**The tests.** The scenario `stale-open-of-a-linked-file-fails`, `TestASecondTryOpensALinkedFileThatKeepsChanging`,
`TestALeftoverMarkLetsNoOpenTakeAnOldVersion` and `TestALeftoverMarkDoesNotEndTheViewAtEveryLookup`.

**The cost.** The view ends whenever a lookup finds that a linked file has changed.
