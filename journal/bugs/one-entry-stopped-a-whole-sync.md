# One entry stopped a whole sync, or failed for ever

Date: 2027-01-10. Status: fixed.

**Found by** independent tests of synced folders, daily work and limits. Full servers ended each run. A read-only folder, a directory of a container's image, a directory 256 names deep and a job's token failed at every run. `--watch` sent files over a quota again and again, and slept for minutes after an outage.

**Cause.** No room on the servers counted as a failure of all. A directory was never opened to its owner, and was removed by a rename, which an overlay refuses. Rules were asked for by a made-up name. No run remembered a refusal, and the wait for the servers counted as an idle run's cost.

**Fix.** No room concerns one entry, and `--watch` sends that again only when its quota shows room, or after pauses that double. A read-only directory is opened for the moment of a change. An empty one is removed in place, and Btrfs is then flushed, since it would bring it back after a power cut. The pause goes by the time spent on the local disk.

**Test.** `TestAFileThatHasNoRoomIsNotSentAgain`, `TestADirectoryAtTheGreatestDepthIsSynced`, and the scenarios `sync-goes-on-when-the-servers-disks-are-full`, `sync-never-updates-a-read-only-folder`, `sync-removes-a-directory-in-a-container`, `sync-fails-under-a-token-for-a-directory-below-the-top`, `sync-brings-back-deleted-files-after-a-power-cut-on-btrfs` and `watched-folder-sleeps-for-minutes-after-a-short-outage`.

**Cost.** One more round trip for each directory that has a refused file.
