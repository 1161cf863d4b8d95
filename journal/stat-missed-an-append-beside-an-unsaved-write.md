# A stat missed another machine's append beside an unsaved write

Date: 2027-01-09. Status: fixed.

**Found by** a review of the open bugs. While a program had an unsaved write at a file's end, `stat` on its mount left out what others had appended since.

**Cause.** Such writes move behind the appends when they are saved. A look must not move them, or [their program's next write fails](stat-fails-a-rewrite-beside-anothers-append.md).

**Fix.** A `stat` that has just looked the name up is told the newest size plus the unsaved bytes. The kernel hands that on, and is made to ignore it, so nothing changes for open descriptors.
Whoever acts on that size finds it true: the writes are saved once one process has asked for it and opened the file to read, and before a write at that size. If the file has grown again by then, that write gets `ESTALE`.

**Test.** `TestStatBesideAnUnsavedWriteAtTheEndCountsAnothersAppend` and `TestAWriteAtTheSizeThatStatGaveLeavesNoHole`. Both were seen to fail at 939509c.
