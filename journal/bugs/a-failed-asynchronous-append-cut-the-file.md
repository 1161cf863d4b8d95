# A failed asynchronous append cut off another machine's lines

**How it showed.** A program appended through `io_submit`, and the write failed. Its `close` then succeeded, and removed what another machine had appended since the file was opened.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** After an asynchronous write beyond the end has failed, the kernel truncates the file to the size that it knows. That size was old, and the mount took the request for the program's.

**Fix** (`internal/access/mount/offset.go`). The mount ignores a truncation to the former end if it is the next change after a failed write with `O_DIRECT`, by the same thread and handle, and that thread is not seen to be in `ftruncate`.

**Test.** `TestAnAsynchronousAppendThatFailsCutsNothingOff` in `internal/access/mount`.

**Cost.** Where the mount may not trace a program, that program's own such `ftruncate` is ignored too. It would have removed nothing that the program has written.
