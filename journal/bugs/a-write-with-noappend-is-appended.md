# A write with `RWF_NOAPPEND` is appended (partly fixed)

**How it showed.** `pwritev2` or `io_submit` with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`, landed at the end of the file and succeeded.
Reviewers of the mount and of the client found this bug at commit 17496af.

**Cause.** The kernel's request carries the descriptor's flags, and not that of the call. The mount ignores the offset of an append, because the kernel may have an old size.

**Fix** (`internal/access/mount/offset.go`). The kernel gives an append the size that it knows as its offset. The mount keeps the least and the greatest size that the kernel may have,
from its own answers and the writes that it has served. A write outside those bounds is no append, and goes to its offset.
Within them the mount reads the waiting thread's call from `/proc/PID/syscall`, and the requests of an `io_submit` from `/proc/PID/mem`.

**Still open.** A write whose offset is within the bounds is appended if it comes through `io_uring`, through an `io_submit` that also has writes without the flag,
or from a program that the mount may not trace, as under Yama without root. Nothing is overwritten by that.
The bounds run from the least size that the file has shown on this mount since it was last written there, to the greatest that it has ever shown.
For the first write after an `open` they can [start lower](an-append-overwrote-lines-after-an-eviction.md).

**Why the rest cannot be fixed here.** If the offset is the size that the kernel knows, the request is that of an append, byte for byte.
An error wherever the mount cannot see the call would fail every such program's true appends, or at the least all that race with another machine's, and those are promised to arrive.
`io_uring` copies a request before it writes, so the program's memory proves nothing. Only a flag in the kernel's request would tell them apart.

**Tests.** `offset_test.go` in `internal/access/mount`, `TestAWriteWithNoAppendGoesToTheStartOfAFileThatItsOpenHasEmptied`, and the scenario `noappend-write-is-appended`.
`TestAWriteWithNoAppendAtAFormerEndGoesThereWhereItsCallCannotBeSeen` is marked as expected to fail.

**Cost.** A read of `/proc` for each append. On a busy machine a small one took about 70 µs instead of 45.
