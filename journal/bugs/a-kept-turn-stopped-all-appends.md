# A turn that was kept stopped all appends to a file

**How it showed.** A writer took a file's [turn](a-large-append-starves.md) and kept it. Every append to that file, and every save under a lock on it, then waited for ever on all mounts.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The wait had no limit, though any writer can take the turn, and an honest holder can be stuck.

**Fix** (`internal/access/mount/turn.go`). After 30 s the mount logs the holder's device and goes on, and it ignores that file's turn for the next 30 s. The check of the version still keeps every append.

**Test.** `TestATurnThatIsNeverGivenUpStopsNoAppend` in `internal/access/mount`.

**Cost.** A hostile writer can still delay a save by 30 s, until it is revoked. An append so large that a further attempt takes over 30 s, with its blocks already stored, can lose races again.
