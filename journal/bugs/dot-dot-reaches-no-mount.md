# `..` and `getcwd` do not follow another machine's rename

Date: 2027-01-09. Status: open. No full fix is possible.

**Found by** an independent reading of the documents. After another machine has moved a working directory, `../name` is looked up in its former parent, and `getcwd` gives the old path.

**Cause.** The kernel answers both from its own names. With the mount's process stopped by SIGSTOP, `getcwd` and an `O_PATH` open of `..` both returned at once.
For `../name` the mount gets only a lookup of `name` in the former parent, which is the request of a program that really is there.

**Why it stays.** The mount would have to move the kernel's directory before the other machine's rename returns. That takes a lease on every directory that the kernel knows, since no request says
which are working directories, and a mount that is paused or cut off would still be wrong. Moving it afterwards only narrows the window, and [was tried](../the-mount-knows-entries-by-id.md):
the kernel fails such a lookup whenever it cannot have the locks at once.

**Test.** `dot-dot-stays-the-former-parent`, which is expected to fail.
