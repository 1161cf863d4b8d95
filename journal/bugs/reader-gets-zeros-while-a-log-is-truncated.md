# A reader got zeros while a log was truncated

Date: 2027-01-09. Status: fixed, but `EIO` is still possible.

**How it showed.** An independent test of the mount found it. A read beside a truncation returned zeros that the file never held. Beside another machine's shorter version, it got `EIO`.

**Cause.** Until a truncation is answered, the kernel keeps the old size, and pads a short read. The mount guarded only against other machines' versions. For those it waited for a call that in turn waited for the reader's pages.

**Fix.** After a short read of a file that has just shrunk, the mount asks the kernel for its size, which takes no lock on the file, and answers once that is small enough (`checkPadding`). The read fails only if that takes a second. If the mount's folder is covered it cannot ask, and waits 0.1 s.
An append also waited a second for the size to be lowered, which its own call prevented. That is now done after it returns.

A load of appenders, readers and `O_TRUNC` then still gave zeros: such an open does not lock the inode, so an append that returns after it gives the kernel its old size again. That has [its own fix](reader-gets-zeros-when-an-appended-log-is-rewritten.md).
If another machine truncates, one wait remains, it seems inside the kernel: an append holds the inode's lock while it waits for the reader's page, so the size cannot be lowered. After a second the read fails with `EIO`. That has [an entry of its own](reader-of-a-shrinking-log-gets-eio.md).

**Test.** The scenarios `reader-gets-zeros-while-a-log-is-truncated` and `reader-gets-zeros-beside-a-truncating-open`.
