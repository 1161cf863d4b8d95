# A second try through an inherited descriptor appended twice

**How it showed.** In `{ job || job; } >>log`, the first job's `close` failed and the second's succeeded. The log then had the job's lines twice.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** What a failed `close` had left was dropped only when the handle was released. The shell kept that open, and the second job's write made the whole draft good again.

**Fix** (`withdrawOwnAppends` in `internal/access/mount/withdraw.go`). Each append records its process. When `close` fails, that process's appends through the handle are dropped before anybody else can save them.
Its `fsync` and `close` of a duplicate then fail, until it writes again. A descriptor that `dup2`, `exec` or `exit` closes reports no failure, so those appends stay: a shell's `echo >&3` is one.

The kernel's request is the same for all four calls, so the mount reads `/proc/PID/syscall`. Where it may not trace the program, it still sees whether that is ending.
If it is not, keeping the appends could double them, and dropping them in silence would let the next `fsync` confirm what is lost.
So the mount drops all appends through that handle, and fails every later `write`, `fsync` and `close` through it with `EIO`.
It does the same when a `close` fails and the kernel has not said which process appended, as when `O_APPEND` was set with `fcntl`.

**Tests.** `retry_test.go` in `internal/access/mount`, and `TestAppendsOfAFailedCloseAreDroppedWhereItsCallCannotBeSeen`. While that was marked, it wanted the second try through the same handle to succeed.
No mount can do that and also keep a shell's `echo >&3`, which sends the same requests. It now wants `EIO` there, and the line once after a try through another handle, beside a bystander's.

**Cost.** Where the mount may not trace programs, a log that a script has opened once is of no use to it after one failed save at a `close` or `dup2`. It must open the log again.
