# Under `--stale`, opening a hard-linked file could fail

**How it showed.** The mounts' recorder saw one `open` for writing fail with `ESTALE`, while two other machines were saving the file. Nothing was lost.
With a second program that reads the file by both names, about one open in ten failed. None did without the second name, or without `--stale`.

**The cause.** `confirmNewest` answers `ESTALE` if the file has a newer version, and the kernel then tries once more.
The mount knew that second try by the thread and the node's path. A node with several names can have another path each time, so the second try was refused too.

**The fix.** The second try of a linked file is also known by the file's ID. Every lookup of that thread is fresh until then, since it may be using any of the names.

**The test.** The scenario `stale-open-of-a-linked-file-fails`.

**The cost.** Each directory on the way of such a second try is read afresh.
