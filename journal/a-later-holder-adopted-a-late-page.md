# A later holder adopted a worker's late page

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fix for a holder's mapped write. A worker's dirty page outlived an unlock, and was then saved over the next holder's edit with no error.

**Cause.** A page has no author and no time. It was [taken for the work of any present holder](a-holders-mapped-write-was-dropped-as-late.md) that had the file open.
A lock on the file itself also cleared an edit of being late, though it came after that edit.

**Fix.** Before an exclusive lock lets other machines in, the kernel is made to hand over the dirty pages of all saved files that are not locked. Their changed bytes go into drafts, which are not saved.
Such a draft is [late](unlock-does-not-save-a-childs-file.md) like one from `write`, and stays so whoever locks its file afterwards.

At first all pages were compared byte by byte, and an unlock beside 2 MB of scattered changes took 10 s. Beyond 1,024 runs they are now taken whole, and it takes 0.08 s.
Collecting the pages when the later lock is taken would cost less, but misses a holder whose lock is older than the page.

**Cost.** The kernel hands over only pages that it is told to drop. So each such unlock empties its cache of every file that is open for reading and writing, where it did that only for the holder's. The later holder can get `EIO` with the worker.
Until such a draft is saved, it [hides other machines' edits](unsaved-rewrite-hides-anothers-append.md) on its mount, as one from `write` does.
A store that a worker makes after the unlock, beside a present holder, still counts as that holder's: both send the same requests.

**Test.** `idle-holders-unlock-saves-a-late-page-over-the-next-holder`, and `TestALaterHolderDoesNotAdoptALateEdit`, whose four cases were seen to fail at 939509c. `TestAPageThatAnUnlockHasCollectedUndoesNoOtherBytes` guards against harm from the fix.
