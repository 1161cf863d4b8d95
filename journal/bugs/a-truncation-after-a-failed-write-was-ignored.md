# A truncation after a failed write was ignored

**How it showed.** A write at offset 0 failed, and its program then emptied the file with `ftruncate`. That succeeded and did nothing, if the mount could not trace the program.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The mount took the request for [the kernel's own](a-failed-asynchronous-append-cut-the-file.md).

**Fix** (`internal/access/mount/offset.go`). The kernel sends its own only after a write with `O_DIRECT`, and only to the size that it knows. The mount ignores no other.

**Test.** `TestATruncationAfterAFailedWriteIsNotIgnored` in `internal/access/mount`.

**Cost.** None.
