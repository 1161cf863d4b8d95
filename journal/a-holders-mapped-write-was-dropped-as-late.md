# A holder's own mapped write was dropped as late

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the fix for late edits.

**Cause.** A handle that had outlived one lock made its pages late for ever.

**Fix.** Pages that a present holder has written are not late.

**Test.** `holders-mapped-write-is-dropped-as-late`.
