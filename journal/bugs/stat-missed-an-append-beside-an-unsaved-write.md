# A stat missed another machine's append beside an unsaved write

Date: 2027-01-09. Status: replaced by [a later decision](../an-open-shows-every-save-or-fails.md). An attempt failed, and was undone.

**Found by** a review of the open bugs. While a program had an unsaved write at a file's end, `stat` on its mount left out what others had appended since.

**Cause.** Such writes move behind the appends when they are saved. A look must not move them, or [their program's next write fails](stat-fails-a-rewrite-beside-anothers-append.md).

**The attempt** is in 3370a36a. A `stat` by path was told the newest size plus the unsaved bytes, with no save. The kernel handed that on, and was made to ignore it. The test passed.

**How it failed.** Programs act on a size, and each such call needed a case of its own. A mapping needs the writes moved first, so an `open` saved them, and [their program's next write failed](open-that-reads-nothing-fails-a-writers-next-write.md).
[A truncation saved zeros](truncation-within-the-size-that-stat-gave-saves-zeros.md) in silence. 6abfa792 mends the second, but only narrows the first: a process that calls `stat` and `open` may or may not go on to map the file.

**Test.** `TestStatBesideAnUnsavedWriteAtTheEndCountsAnothersAppend` is expected to fail.
