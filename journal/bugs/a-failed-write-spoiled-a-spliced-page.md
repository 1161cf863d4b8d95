# A failed write spoiled a spliced page

Date: 2027-01-10. Status: fixed where the mount can see the call. The fix has not run on Linux 6.18.

**How it showed.** On Linux 6.18, `busy-readers-follow-a-log-beside-a-writer-that-can-read` failed every time: the follower that uses `splice` got `ENODATA` or `EIO`. On 7.3 it passes.

**Cause**, from the kernel's source. A splice puts the cached page itself into the pipe. Reading the pipe gives those two errors if that page is no longer up to date (`page_cache_pipe_buf_confirm`),
and FUSE takes that mark away when a write through the page fails (`fuse_send_write_pages`). The scenario's writer uses `RWF_APPEND`, which the mount could not see. So after another machine's append it refused such writes
with `ESTALE`, and the scenario let that pass.

**What was seen on 7.3.** Under the scenario's kind of load, about 150 writes were refused in 8 s. The follower's error never showed. The first guess was that newer kernels copy for a descriptor that bypasses the pages,
but it did not show with the follower forced onto the pages either. Nor did it for one refused write whose page was in a pipe: the pipe's reader got that page, with the refused byte in it. So this kernel keeps the mark, and the cause rests on the source alone.

**Fix.** The mount asks `/proc/PID/syscall` for the flags of a write at a possible end, so those writes are appends and none is refused. Any write that must fail can still spoil its page.

**Test.** `spliced-page-outlasts-an-append-by-flag` demands that no write is refused.
