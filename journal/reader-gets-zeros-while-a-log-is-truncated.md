# A reader got zeros while a log was truncated

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount found it. A read beside a truncation returned zeros that the file never held. Beside another machine's shorter version, it got `EIO`.

**Cause.** Until a truncation is answered, the kernel keeps the old size, and pads a short read. The mount guarded only against other machines' versions. For those it waited for a call that in turn waited for the reader's pages.

**Fix.** After a short read of a file that has just shrunk, the mount asks the kernel for its size, which takes no lock on the file, and answers once that is small enough (`checkPadding`). The read fails only if that takes a second. If the mount's folder is covered it cannot ask, and waits 0.1 s.
An append also waited a second for the size to be lowered, which its own call prevented. That is now done after it returns.

**Test.** The scenario `reader-gets-zeros-while-a-log-is-truncated`.
