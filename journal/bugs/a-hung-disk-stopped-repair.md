# A hung disk stopped its node's repair, and its replacement was never used

**How it showed.** An independent test of the operator's tools froze a further disk during a purge or a sweep. That node made no round of repair again, so no other node that restarted became ready. A new disk at the same folder was not noticed.

**Cause.** Only writes of blocks had a limit. Erasing, compacting, reading, counting and closing waited for ever, with the locks that repair needs.

**Fix** (`blocks/disks/guard.go`). A limit around each of those would have left their goroutines holding the packs' locks, and calling back into callers that had gone on. So the limit is below the packs: every call to a further disk runs on its own goroutine, and returns after 30 s, or once the disk is out. All above it unwinds as for any error.
A read goes through memory of its own, since it may end at any time. The disk is opened again only when no call to it is left, and another at the same folder at once.

A draining node also called itself drained while a disk was out. It now says that it cannot drain, so that `node remove` goes by a count.

**Tests.** `TestNoWorkWaitsForeverForAHungDisk`, `TestAHungDisksReplacementIsUsed`, and the scenarios `a-hung-disk-stops-its-nodes-repair-for-good` and `a-hung-disks-replacement-is-never-used`.

**Cost.** A change of goroutines for each call to a further disk, and a copy for each read. One timing of `put` and `get`, with small and large files, was too noisy on the shared machine to show it. Work that needs the disk still waits for those 30 s.
