# What a failed `close` had left was saved by another descriptor

**How it showed.** A program's `close` failed while another on the mount had the same file open. The first one tried again, and succeeded.
When the other closed, the failed bytes replaced the confirmed ones. If they had been appended, the line was there twice.
A write whose save had failed for a moment could likewise undo a later one through a descriptor of another version.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** A draft that could not be saved was hidden from new descriptors, but stayed until the file's last descriptor was gone. Any of those could save it, on top of all that came later.

**Fix** (`internal/access/mount/withdraw.go`). When a handle whose last `close` has failed is released, its writes are taken out of the draft. Other handles' appends stay.
A hidden draft is dropped before another version of its file is changed. A change fails if an earlier draft of another version cannot be saved first.

**Tests.** `withdraw_test.go` and `TestAWriteThatCouldNotBeSavedUndoesNoLaterOneOfAnotherVersion` in `internal/access/mount`.

**Cost.** Writes at an offset cannot be told apart, so other handles' unsaved ones are dropped too, and their `fsync` and `close` fail.
The kernel reports a release just after `close` has returned. A save by another descriptor in that instant still includes the bytes, but comes before any second try.
