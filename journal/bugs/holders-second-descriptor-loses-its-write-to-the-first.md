# A holder's second descriptor loses its write to the first

Date: 2027-01-09. Status: open.

**Found by** an independent test of locks. A process had opened a file before and after another machine's edit. Under a lock it lengthened the file through one descriptor, and wrote at the former end through the other. The unlock failed with `EIO`.

**Cause.** The descriptors have two inodes, each with its own size in the kernel. After 8 bytes through the first, the second still has 4. So `pwrite` at 4 and a write with `RWF_APPEND` send the same request, and need the offsets 4 and 8. Either guess damages the other's file in silence.

**State.** No answer to that request is right. The second inode would have to grow before the first write returns, and then needs those bytes too. Saving each such write would show other machines half of an edit.

**An attempt** at one draft put a write into another inode's draft, if that was locked and of the same version. The scenario passed. But with `RWF_APPEND`, or a seek to the end, in place of `pwrite`,
the file held `aaaabbaa` and no call failed, where a disk has `aaaaaaaabb`. So it was undone. Sharing reads and sizes too was not built: each write would have to update the other inode's pages while the kernel has locked its own.

**Test.** `holders-second-descriptor-loses-its-write-to-the-first` is expected to fail.
