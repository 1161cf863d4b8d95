# An open file was taken for removed when its old directory became protected

**How it showed.** A file was open on a mount. Another machine moved it out of its directory, and an administrator protected that, now empty. Later writes went nowhere, and `close` succeeded.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The search accepted only an entry of the protected directory that holds the file's old path now.

**Fix** (`internal/access/mount/search.go`). It also accepts one with the protection that the file had when it was last seen.

**Test.** `TestAFileIsTracedOutOfADirectoryThatWasThenProtected` in `internal/access/mount`.

**Cost.** None.
