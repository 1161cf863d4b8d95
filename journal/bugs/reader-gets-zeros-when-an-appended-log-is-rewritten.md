# A reader got zeros when an appended log was rewritten

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. With `>> log`, `> log` and `cat log` on one mount, a read returned zeros.

**Cause.** The kernel does not lock the inode for an open with `O_TRUNC`. An append, or a notice of a size, that ended after it gave the kernel the old size again.

**Fix.** If the file has other writers, the mount truncates it while its own `chown` holds that lock (`holdInode`), and that call's answer lowers the size. Lowering it afterwards was tried first, and left [stalls and `EIO`](reader-gets-eio-when-an-appended-log-is-rewritten.md).

**Test.** The scenario `reader-gets-zeros-when-an-appended-log-is-rewritten`.
