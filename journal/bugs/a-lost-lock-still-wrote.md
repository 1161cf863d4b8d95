# A holder that had lost its lock still wrote, and took others' writes with it

**How it showed.** After a pause, a holder's unlock failed and its `close` then saved the same bytes over the next holder's. Pages of
a mapped file were saved with no fence, or were refused and then read back from the kernel's cache. An orphan of a living holder
wrote freely. A daemon's appends vanished because a job had added one line to the same log under a lock that it lost.
Reviewers of the mount and of the client found these bugs at commit 17496af.

**Cause.** A draft had the fences of all its writers, and forgot a fence once that lock was released, even if the save under it had
failed. The holder of a request was found by its thread, which a mapped write does not have, and by its ancestors, which an orphan has lost.

**Fix** (`internal/access/mount/author.go` and `fence.go`).

- A draft records its writers. It never holds the writes of two programs with different locks: the first one's are saved before the
  second one's begin. Dropping only some bytes would not do, since they may have overwritten another program's.
- A draft that is refused for a lost lock, or that an unlock could not save for any reason, is dropped. The unlock fails, and so do
  `fsync` and `close` of each descriptor that wrote it. Nobody else's call fails.
- A lock no longer fences other programs' writes to the locked file, unless the mount cannot see who they are.
- A mapped write is fenced by the locks of whoever has the file open for writing. The kernel's pages are collected before a lost lock
  is let go of, and dropped after a refusal.
- A process is fenced if it has more descriptors of the locked file than it and its ancestors have opened, which spares a waiter.

An orphan that has also closed the descriptor cannot be traced to the holder.

**Tests.** `internal/access/mount/fence_test.go`, and the scenarios `close-saves-after-lost-lock`, `lost-lock-drops-others-appends`,
`lost-lock-does-not-fence-mmap`, `refused-mmap-write-is-read-back` and `orphan-writes-after-its-lock-is-lost`.

**Cost.** One more save whenever programs with different locks take turns at one open file, which other machines can see. While any
lock is held, the mount reads the descriptors of each other writer from `/proc` once a second. An unlock whose save fails for a passing
reason cannot be made good by a later `fsync`. Pages of one file cannot be told apart, so a lost lock fails every program's `msync` of a file that its holder has open.
