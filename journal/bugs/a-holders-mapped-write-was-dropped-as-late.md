# A holder's own mapped write was dropped as late

Date: 2027-01-09. Status: fixed, and another case is open.

**Found by** an independent test of the fix for late edits.

**Cause.** A handle that had outlived one lock made its pages late for ever.

**Fix.** Pages that a present holder has written are not late. A page has no author, so any holder that has the file open for writing counts. A worker's late page can then still undo a locked edit: `idle-holders-unlock-saves-a-late-page-over-the-next-holder` is expected to fail.

**Test.** `holders-mapped-write-is-dropped-as-late`.
