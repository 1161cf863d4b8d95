# A reader still got appends that moved, if they came in parts

**How it showed.** Two machines appended to a log with `writev` of 601 buffers. A reader with `O_RDWR` and `O_APPEND` got about one record in thirty at a place where another was later stored.
A tester of the mount's fixes found it.

**Cause.** No read [saved appends first](a-reader-got-appends-that-moved.md) while one was still coming in parts, since the rest may need a page that is locked for the read.

**Fix.** That holds only if both go through the kernel's pages. Any other read now waits for the rest, and then saves.

**Test.** `TestAReadWaitsForTheRestOfAnAppend`.

**Cost.** Such a read waits for five seconds if the appender is killed within its call.
