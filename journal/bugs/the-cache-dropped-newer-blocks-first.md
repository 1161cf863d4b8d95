# The cache on disk dropped newer blocks first

**How it showed.** `TestDiskIsBoundedAcrossProcesses` failed once in CI: the cache had the right number of files, but the wrong ones.
A run of CI found this bug.

**The cause.** A new process orders the files by their times of modification. The kernel's clock for those moves only once in a tick, so files
that were written within a few milliseconds had one time, and were ordered by their names. A wrong choice costs only a download.

**The fix.** The cache sets each file's time itself, as it already did after a read.

**The test.** `TestTheTimesOfFilesKeepTheOrderOfTheirWriting`.

**The cost.** One more system call for each block of over 65 KB.
