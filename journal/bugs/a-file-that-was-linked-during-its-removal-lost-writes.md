# A file that was linked during its removal lost its writes

**How it showed.** Another machine gave an open file a second name just as this mount removed the first. Later writes through the descriptor went nowhere, and `fsync` succeeded.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The mount counts a file's names and then removes one. No condition of an update can tell that a name was added in between.

**Fix** (`displace` in `internal/access/mount/names.go`). After it has removed or replaced the only name of a file that is open for writing, the mount searches what has changed since it counted.
At first a search that failed was taken to have found nothing, and the writes were still lost. Now the file's next save searches again.

**Test.** `TestAFileThatIsLinkedDuringItsRemovalKeepsItsWrites`, the same with `IfTheSearchFails`, and `TestARemovedFileStillTakesWritesIfTheSearchFails` in `internal/access/mount`.

**Cost.** About eight more reads for such a removal, unless it is deferred. If the second search cannot tell either, saving the removed file fails with `ESTALE`.
