# A refused write was read back

**How it showed.** A program had lost its lock, and its `write` failed with `EIO`. Programs on that mount then read the refused bytes, even after a new `open` and under a new lock.
In a run with faults, a holder built on such a value and saved the result.
The mounts' recorder found this bug, in [a check of the promises](../reviews/checking-the-promises-after-the-fixes.md).

**Cause.** The kernel copies a write into its pages before it asks the mount, and keeps them if the write fails. The mount had them dropped only for writes through a mapping.

**Fix** (`forgetRefusedWrite` in `internal/access/mount/file.go`). The mount has the file's pages dropped before it reports any failed write that may show in them.

**Test.** `TestAWriteThatWasRefusedIsNotReadBack` in `internal/access/mount`.

**Cost.** A failed write can take a second longer, if it ends within a page that the kernel has not read. The kernel keeps that page locked until it has the answer, so the mount waits no longer than that.
A reader that races with the failing call can still see its bytes, as the kernel shows them before the mount is asked.
The drop also has the kernel hand over what was written through mappings of that file. If the home is still full, those writes fail too, and `msync` says so.
