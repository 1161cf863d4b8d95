# A holder's own mapped write was dropped as late

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fix for late edits.

**Cause.** A handle that had outlived one lock made its pages late for ever.

**Fix.** Pages that a present holder has written are not late. A page has no author, so any holder that has the file open for writing counts. [An unlock collects the pages that outlive it](a-later-holder-adopted-a-late-page.md), so those do not count.

**Test.** `holders-mapped-write-is-dropped-as-late`.
