# A create in a directory whose `mkdir` was lost said "no such file"

**How it showed.** A mount with `--writeback` deferred a `mkdir`, was paused, and lost its lease. Creating a file in that directory then failed with `ENOENT`.
The `mkdir` was kept in the home, and the next `fsync` reported it. The checker of the promises found it.

**Cause.** Lookups saw the saved tree, and knew nothing of losses.

**Fix.** Until the loss is reported, a lookup that misses such a directory gives `EIO` if its program is opening a file for writing. Other calls still get `ENOENT`, which is true, and lets them make it again.
So does a program that the mount may not trace, or whose working directory is the lost one (`TestMakingADirectoryBelowALostMkdirReportsTheLoss`, expected to fail).

**Test.** `TestWritingBelowALostMkdirReportsTheLoss`.

**Cost.** Until then no file can be created with that directory's own name either.

**A further fix that was tried.** Giving `EIO` to `mkdir` too makes the marked test pass, but then the lost directory cannot be made again, and `TestWritingBelowALostMkdirReportsTheLoss` fails.
The kernel sends the same lookup for `mkdir new` and for `mkdir new/sub`. The mount could read the path from the program's memory, but many libraries make a path's parents only after `ENOENT` for its last directory, and would fail as well.
That is worse than an answer that is true, so it was undone.
