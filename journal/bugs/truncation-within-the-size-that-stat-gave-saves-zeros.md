# A truncation within the size that stat gave saved zeros

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of [the fix for `stat`](stat-missed-an-append-beside-an-unsaved-write.md). The zeros replaced another machine's bytes.

**Cause.** Those had come without `O_APPEND`, so no count protected them, though `stat` had shown them.

**Fix.** That change was undone.

**Test.** `truncation-within-the-size-that-stat-gave-saves-zeros`, which its finder saw fail without the fix.
