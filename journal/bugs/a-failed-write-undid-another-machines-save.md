# A failed write undid another machine's save

**How it showed.** A program's only `write` failed, because the home was full. Its `close` then saved the version that it had opened, over a newer one from another machine.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The draft was marked as one that replaces the whole file before the write was tried.

**Fix** (`write` in `internal/access/mount/file.go`). It is marked only once the write has succeeded.

**Test.** `TestAWriteThatHasFailedUndoesNoSaveOfAnotherMachine` in `internal/access/mount`.

**Cost.** None.

**Through a mapping.** The same happened to a write through a mapping, just after another descriptor's save. `writeDifferences` now marks the draft only once it has written something, or has succeeded.
`TestAMappedWriteThatHasFailedUndoesNoSaveOfAnotherMachine` shows it.
