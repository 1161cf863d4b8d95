# An append overwrote lines after the kernel had evicted the file's inode

**How it showed.** A lookup is answered, and its thread gets no CPU. Another program appends to the file and closes it, and the kernel evicts the inode.
The slow thread then makes a new inode with the old size. The next append went to that offset, over confirmed lines.
A test that stands in for the kernel showed it. It was not seen on a real mount.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) suspected this bug, and the next one reproduced it.

**Cause.** The [fix for `RWF_NOAPPEND`](a-write-with-noappend-is-appended.md) relies on the kernel to ignore answers that are older than a write. It does so only while it keeps the inode.

**Fix** (`internal/access/mount/offset.go`). The mount remembers the least size among the lookups whose threads have not come back to the file. At the last close, that size is allowed again.

**Test.** `TestAnAppendOverwritesNothingAfterTheKernelHasEvictedItsInode` in `internal/access/mount`.

**Cost.** The open bug of `RWF_NOAPPEND` covers more offsets in the first write after an `open`.
