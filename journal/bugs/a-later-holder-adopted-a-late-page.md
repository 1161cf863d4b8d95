# A later holder adopted a worker's late page

Date: 2027-01-09. Status: fixed for `write`. Open for pages, where an attempt was undone.

**Found by** an independent test of the fix for a holder's mapped write. A worker's dirty page outlived an unlock, and was then saved over the next holder's edit with no error.

**Cause.** A page has no author and no time. It was [taken for the work of any present holder](a-holders-mapped-write-was-dropped-as-late.md) that had the file open.
A lock on the file itself also cleared an edit of being late, though it came after that edit.

**Fix.** A draft that is [late](unlock-does-not-save-a-childs-file.md) stays so, whoever locks its file afterwards.

**The attempt for pages** is in 8c57bfb7. Before an exclusive lock let other machines in, the kernel had to hand over the dirty pages of all files, whose changed bytes went into late drafts. The scenario passed, but:

- An independent test found [a holder's record torn in silence](strangers-unlock-tears-a-holders-mapped-write.md).
- An unlock beside 2 MB of scattered changes took 10 s.
- Each unlock emptied the kernel's cache of every file that was open for reading and writing.
- Such a draft [hides other machines' edits](unsaved-rewrite-hides-anothers-append.md) on its mount, which a dirty page does not.

e7127a11 mends the first two by taking whole pages. Then [a page undid other bytes](strangers-unlock-makes-a-mapped-byte-undo-its-page.md) in silence. So a page is wrong both whole and in parts, and all was undone.

**Tests.** `TestALaterHolderDoesNotAdoptALateEdit`, whose case was seen to fail at 939509c. `idle-holders-unlock-saves-a-late-page-over-the-next-holder` is expected to fail.
