# A purge did not reach a former bucket, a shared one, or a disk that came back

**How it showed.** The manual listed these as limits, and a review counted them as leaks.

**Cause and fix.**

- A node erased only in its present bucket. It now also erases in each place that it still reads from. A store that was copied whole to another is left alone, like any other copy.
- It erased nothing while the bucket had another history's record. That of another file system no longer counts, since no two share a block.
- It went on trying while a disk was out, but not for one that was taken out of the settings and later put back. Any disk that comes with blocks now has all purges repeated.

A node that cannot erase says so in `cluster status`.

**Tests.** `TestAPurgeReachesAPlaceThatTheNodeUsedBefore`, `TestOnlyACopyOfItsOwnFileSystemKeepsAPurgeFromABucket` and `TestADiskThatComesBackIntoTheSettingsIsErasedAgain`.

**Cost.** A few requests to each former place for each purged version.

**What cannot be fixed.** Nothing can be written to a disk while it is out. And a bucket with the record of a restored or rebuilt copy of the same file system looks the same whether that is given up or is the live original of a rehearsal. Erasing would then destroy its files, so the node waits until the operator deletes the record.
