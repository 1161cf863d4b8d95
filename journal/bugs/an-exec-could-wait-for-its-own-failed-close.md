# An exec could wait for its own failed close

**How it would show.** A program appends to a file and calls `exec`, which closes the descriptor, and the save fails. The program and the file then hang until the program is killed.
This was found by reading. Our machines run Linux 7.3, where it does not happen.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** After a failed close the mount [reads the program's call](a-second-try-on-one-descriptor-appended-twice.md) from `/proc`.
Many earlier versions of Linux close descriptors while `exec` holds a lock that those reads need too.

**Fix** (`HearsOfClose` in `internal/access/mount/kernel/thread.go`). The mount gives up that look after ten seconds, and goes on as for a program that it may not trace.

**Tests.** `TestALookThatWaitsForItsOwnAnswerIsGivenUp`, and `TestAnExecEndsThoughItsAppendsCannotBeSaved`, which passes without the fix on our machines.

**Cost.** On those versions such an `exec` takes ten seconds, its unsaved appends are dropped, and all that share its open file get `EIO`.
