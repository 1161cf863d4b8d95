# An open with no lookup mixed a mapping's pages into another machine's version

**How it showed.** Alice wrote to a shared mapping, and Bob saved the file. She then opened it again through a bind mount, or `/proc/PID/fd`. What she saved had pages of the old version, a part of Bob's, and zeros.
A tester of the mount's fixes found it.

**Cause.** [Such an open moves the file to its newest version](a-bind-mounted-file-was-stale-for-ever.md) unless it has unsaved writes. The mount knew nothing of those that were still in the kernel's pages.

**Fix.** It has the kernel hand those over first. Of a page that is written between that and the move, only the bytes that were changed go to the newest version. That goes for taking a lock too.

**Test.** `TestAnOpenWithNoLookupKeepsTheVersionThatAMappingHasWritten`. No test covers a write in between.

**Cost.** While a file is open for writing, each such open drops its pages from the kernel's cache.

## A bug in the fix

A tester of this fix found that `truncate` through `/proc/PID/fd` or a bind mount then hung, if a mapping was dirty. The kernel writes no pages of a file while it truncates that.
Such a call no longer collects them. The scenario `truncate-with-no-lookup-hangs-on-a-mapping` shows this.

At first a file that might have a dirty mapping kept its version. The same tester showed that the call then undid another machine's save (`truncate-with-no-lookup-restores-an-old-version`).
Unless it [emptied the file](a-bind-mounted-log-could-not-be-emptied.md), it then failed with `ESTALE` if another machine had saved the file, and this one had it open for writing and had cached some of it.

That refused too much, as the mount could not tell cached pages from dirty ones. Now it asks the kernel to drop the pages, and waits a second at most. If that ends, none was dirty, and the file moves to its newest version.
If not, the call gets `ESTALE`. The kernel then writes the pages and tries again, and the file keeps the version that was written to, like any other with unsaved writes.
The tests are `TestATruncationWithNoLookupWorksAfterAnotherMachinesSave` and the scenario `truncate-with-no-lookup-mixes-no-versions`. The cost is that wait, once or twice, where a mapping is dirty.
