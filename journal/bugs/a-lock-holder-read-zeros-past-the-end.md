# After taking a lock, a program read zeros that nobody had written

**How it showed.** Alice had a file open and took its lock. Bob, who had held it before, had cut it from 3,000,000 to 918,323 bytes. In about one try of seven she read
his bytes and then zeros, up to 1 MiB. If the file had grown, `sendfile` always stopped at its old end. The checker of the promises found it, with no fault.

**Cause.** The mount had the kernel drop the file's pages and attributes, but the kernel keeps its size until an answer brings another. `sendfile` never asks, and `read` only at the old end.
A short read does tell the size, but of two that are under way the kernel believes the first, which may lie wholly past the end.

**Fix.** If a lock or a save through another descriptor gives an open file another size, the mount [has a shell call `stat`](a-killed-mount-waited-for-its-own-stat.md) on it before that call returns. It reaches the inode through a descriptor
in `/proc`, or [by a secret name](a-hidden-reader-gets-a-log-with-its-old-length.md) if the program is hidden from it.

**Tests.** `TestTheKernelKnowsTheNewestSizeWhenALockIsGranted` and `TestTheKernelKnowsTheSizeThatWasSavedThroughAnotherDescriptor`.

**Cost.** Such a call goes through the program's descriptors once, and makes one more request to the mount. It needs no more round trips.
