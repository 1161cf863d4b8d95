# Under range locks, `fallocate` and appends overwrote another machine's bytes

**How it showed.** Two machines held different ranges of one file. One's `posix_fallocate` cut off the other's range. And a
program that changed a header and appended a record overwrote the record that another machine had appended.
A reviewer of the mount found these bugs at commit 17496af.

**Cause.** A draft under a lock is merged with the newest version. `fallocate` was recorded as a truncation, which the merge repeated
on the longer file. And the merge moves all of a draft's bytes to the end of the file, or none.

**Fix.** `fallocate` records a least size. A draft of a locked file holds appends or writes at offsets, never both: it is saved
before a change of the other kind. One that has set the file's size may hold both, since it decides where the end is.

**Tests.** The scenarios `fallocate-under-range-lock-cuts-file` and `append-under-range-lock-overwrites`.

**Cost.** One more save each time that a program switches between the two kinds of write on a locked file.
