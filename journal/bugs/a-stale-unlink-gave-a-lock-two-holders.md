# A removal on a stale mount gave a lock two holders

**How it showed.** A file was open for reading on a mount with `--stale`. Another machine gave it a second name, and the mount removed the first.
Both machines then got an exclusive lock on it.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The mount took the count of names from its stale view, unless that very node had a writer. So it took the file for removed, and locks on a removed file hold only on one mount.

**Fix.** `countNames` asks the servers about every file of which any version is open.

**Test.** `TestStaleMountLocksAFileThatHasKeptANameUnknownToIt` in `internal/access/mount`.

**Cost.** One more read to remove or replace a file that is open for reading.
