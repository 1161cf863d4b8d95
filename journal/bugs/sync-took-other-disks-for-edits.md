# A sync took other disks in its folder for edits and deletions

Date: 2027-01-10. Status: fixed.

**Found by** independent tests of synced folders. A file that was mounted from another disk replaced the team's. Files that had moved to a disk were deleted once it was unmounted. A dead mount failed every run, even if it was excluded.

**Cause.** Only directories were checked for being mount points, the agreement below one was kept as it was, and a directory was read by one call that looks at every entry.

**Fix.** The table of mounts is asked about every entry before the disk is. The record notes what has been covered, and forgets what differs there afterwards.

**Test.** `sync-leaves-out-a-file-that-is-mounted-from-another-disk`, `sync-deletes-the-files-of-an-unmounted-subdirectory` and `one-dead-mount-below-a-folder-stops-all-of-its-sync`.

**Cost.** A directory that holds a mount point is read entry by entry.
