# Appends to a new file replaced those of another machine

**How it showed.** One program had created a log without `O_APPEND`, as `touch` does, and not closed it yet. A second program on that mount appended to it.
Another machine had created the same log meanwhile, and its confirmed lines were gone after the second program's `close`.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** Creating a file without `O_APPEND` counted as a write at an offset, so the draft replaced the whole file.

**Fix** (`Create` in `internal/access/mount/names.go`). Only `O_TRUNC` or a real write does.

**Test.** `TestAppendsToAFileThatWasCreatedWithoutOAppendKeepThoseOfAnotherMachine` in `internal/access/mount`.

**Cost.** None.
