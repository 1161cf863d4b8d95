# A moved file was not found in a tree of 3,000 directories

**How it showed.** After another machine had moved an open file far away, `fsync` and `close` failed with `ESTALE`. So did a wait for a lock on a file that its holder then removed.
The documents promised a search of 50,000 entries, but each directory counted as 21.
The mounts' recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**Cause.** Only a walk through the whole tree could show that a file was nowhere.

**Fix** (`internal/access/mount/search.go`). The mount first compares the tree with the one in which it last saw the file. A file that has no name among the changes, and has
lost its only one, was removed. If the old tree has expired, or over 50,000 entries have changed, it walks as before, and a directory counts as one.

**Tests.** `search_test.go` in `internal/access/mount`, and the scenario `flock-on-removed-file-fails-in-large-tree`.

**Cost.** Where it comes to the walk, that can take up to 50,000 listings before it gives up. `client.View` has one more method, `DiffEntries`.
