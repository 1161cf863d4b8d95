# Unsaved appends stay out of the page cache

## The problem

A write with `RWF_APPEND` looks like a write at the end, and moves at its save if another machine has appended. The mount saved it when the kernel asked for the size before a read.
But the kernel asks only for a read that passes the size it has, never for `splice`, and a write can come between the question and the read. So a follower read the bytes where they did not stay.
With two followers and about 100 appends, all 16 followers of one run read wrong bytes: 900 to 7,700 each.

## What the kernel does

`fuse_fill_write_pages` copies a write into the page cache before the mount hears of it, at an offset from the kernel's own size. A page that is up to date is unlocked at once.
Any other stays locked until the answer, and ends the request. The size rises only after the answer, so until then no reader reaches the new bytes.

## Options

| | |
| --- | --- |
| Save each write at the end while the file has a reader | An update for each write, even beside an idle reader. And the page still has the bytes at the old offset. Not built. |
| Direct I/O for every writer | A warm random read of 4 KB in a 32 MB file takes 700 to 1,080 µs through a direct descriptor, and 2 to 3 µs through the pages, since each miss decrypts a block. Databases open with `O_RDWR`. Shared mappings would also need Linux 6.6. |
| Direct I/O for every `O_WRONLY` | Built. Writes cost about the same (100 bytes: 23 µs against 20), but reading back a new file of 32 MB took 580 and 1,040 ms instead of 60. |
| **Direct I/O for `O_WRONLY` on existing content, and other writers' pages are dropped before the answer** | Chosen. |

Times are medians from two runs each, on a shared machine with a load of 65 to 90. In either path, a request that reads the bytes saves them first.
Pages are dropped only if another descriptor can read and the page may be cached. So an idle reader costs no update and no notice: 20 and 28 µs for a write, against 19 and 18.

## What each further step fixed

- **Nothing says whether a partial page is locked.** If it is, the notice that drops it waits for the answer, which waits for the notice. A limit of one second would stall ordinary writers.
  The mount answers once the notice is done, or once its thread has been blocked for ten looks, a millisecond apart, while no other request holds a page. A refused write uses the same, and no longer waits a second.
- **A larger size can uncover a write that the mount has yet to refuse.** With another machine appending without a pause, 2 of 4 followers beside a long-lived `O_RDWR` writer still read wrong bytes.
  While such a writer is open, the kernel is now made to ignore a new size in answers, and gets it only while it holds the inode's lock, through the `chown` that [lowers sizes](a-file-keeps-its-inode.md#a-size-that-is-too-large).
- **A wrong guess: that `chown`'s answer can raise the size.** Then 9 of 20 followers read zeros. Recent kernels clear the rest of the last page when `SETATTR` extends a file.
  So the mount sends its usual notice while it serves that request, and answers with the same size. Then 0 of 20 followers read a wrong byte, beside 9,400 attempted appends.
- **Direct writes race with mappings.** The kernel drops the page before it sends the write, so a mapping can read the old bytes again and write them back.
  The mount leaves those bytes out of a mapping's pages until they have been read anew. It now drops only the written pages after a direct write, and not the whole file.

## What is left

A descriptor that is a file's only reader sees its own writes at the end before they move. Saving there would publish half of every file that a program extends and reads back.
If the inode's lock cannot be had within a second, or the mount's folder is covered, the size is raised without it, as before.
