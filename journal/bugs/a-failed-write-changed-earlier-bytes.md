# A failed write changed earlier bytes

**How it showed.** The home was full. A `write` that began over unsaved bytes, and went on beyond them, failed with `ENOSPC`. Its first part was read back all the same, and was saved at `close`.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) suspected this bug, and a [reviewer of the reviewers' fixes](../reviews/reviewing-the-reviewers-fixes.md) reproduced it.

**Cause.** The mount wrote it to its temporary file from start to end. The start needed no room, and the rest did.

**Fix** (`writeToSpill` in `internal/access/mount/draft.go`). The parts that need room are written first. Nothing reads those until the write has succeeded.

**Test.** `TestAWriteThatFailsHalfwayLeavesEarlierWritesAlone` in `internal/access/mount`. The case was also run again on a mount with a full home.

**Cost.** A write that overlaps earlier ones takes more than one system call. On a file system that copies on write, such as Btrfs or ZFS, overwriting needs room too, and could still fail halfway. That was not run.
