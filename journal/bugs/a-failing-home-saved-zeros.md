# A write error on the home's disk had zeros saved

**How it showed.** The home was on a thin device whose pool was full for a second, while a file of 6 MB was open on the mount. `fsync` and `close` succeeded, and a colleague read only zeros.
So did `put -` that had waited for the home. A tester of the device's faults found it, on XFS, and on ext4 with `dioread_lock`.

**Cause.** Both keep their bytes in a nameless file that is never synced. If Linux fails to write such pages, it marks them clean and tells only `fsync`. Once it has dropped them, they read as zeros.

**Fix.** After each read of a draft's file, the mount asks the kernel whether any write has failed, with `sync_file_range`. If one has, the draft can be neither read nor saved. `put` checks its input against a checksum.

**Tests.** `TestADraftThatTheDiskFailedToWriteIsNeverRead`, which stands in for the kernel's report, and `TestAnInputThatTheDiskHasSpoiltDoesNotEndWell`. The case with a real loop device was run by hand.

**Cost.** One more system call for each such read. With the home on an overlay file system that call is `fdatasync`, so large files are written to its disk before they are saved.
A disk that changes a draft's bytes and reports no error was [left to a later fix](a-disk-changed-a-draft-unnoticed.md).
