# A bind-mounted file never showed other machines' saves, and an edit there undid them

**How it showed.** One file of a mount was bind-mounted, as `docker run -v FILE:FILE` does. Another machine saved a new version. Every later `open` through the bind mount
read the old one, and a change of one byte saved that over the new. A tester of the clients found it. A path through `/proc/PID/fd` did the same.

**Cause.** Freshness rested on the lookup before each `open`, and the kernel makes none on such paths.

**Fix.** The mount remembers each thread's last lookup. An `open` or `truncate` that has none first moves the file to its newest version. If the size has changed, the mount
has the kernel learn that [as it does for a lock](a-lock-holder-read-zeros-past-the-end.md). A `stat` of a file that is not open reads it anew if nothing has for a quarter of a second.

**Tests.** `TestAFileThatIsReachedWithNoLookupShowsItsNewestVersion`, and the scenario `bind-mounted-file-is-stale`.

**Cost.** A read for each such call. The kernel has one inode there, so descriptors that are open on it move to the new version too, as on a local disk. The other choice was to refuse the `open`.

## What is left

A request does not say how its path was walked. So an `open` can still show the old version [for a second](an-old-lookup-kept-a-bind-mounted-file-stale.md) after its thread has looked up the same file for an earlier call.
All threads that the mount cannot see count as one. The file must also be open, or have been looked up within a quarter of a second (`TestAFileThatIsReachedWithNoLookupIsFreshJustAfterAnotherCallsLookup`, expected to fail).
Only another read for every `open` would close that gap, and it would fail a plain `open` with `ESTALE` whenever that loses two races with other machines' saves.

## Other descriptors move too

That breaks the promise that a descriptor keeps its version (`TestAnOpenWithNoLookupLeavesOtherDescriptorsTheirVersion`, expected to fail). The kernel has one size and one set of pages for the inode, and an answer to `open` cannot name another inode.
A new descriptor could bypass the pages, but `fstat` and `mmap` would still show it the old version. So either the old descriptors move, or the `open` is stale, or it is refused for as long as any program has the file open.
Refusing would keep a service from ever reading its new settings, so the descriptors move.
