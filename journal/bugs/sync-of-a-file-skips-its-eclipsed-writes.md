# A sync of a file skipped its unsaved writes

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. After another machine's edit, `sync FILE` succeeded and saved nothing.

**Cause.** It had opened [the second inode](unsaved-rewrite-hides-anothers-append.md), and `fsync` saved only its own.

**Fix.** It was patched, and then the second inode was undone.

**Test.** `sync-of-a-file-skips-its-eclipsed-writes`.
