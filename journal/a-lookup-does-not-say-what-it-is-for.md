# Under `--stale`, a writer was refused for a former directory

Date: 2027-01-09. Status: fixed. We first took it for inherent, as follows. The fix is at the end.

**The problem.** If another machine has put a file in a directory's place, or the reverse, an `open` for writing can fail with `EISDIR` or `ENOTDIR` while the view lasts. It was listed as an open bug.

**The experiment.** `TestALookupDoesNotSayWhatItIsFor` mounts a minimal file system that records its requests. Opening its directory for writing makes one request, a lookup, and then fails.
That lookup equals the first request of a `stat` below that directory, but for the numbers of the request and the thread. The same holds for a writer's path through a file.
The source agrees: `fuse_lookup_init` (`fs/fuse/dir.c`) sends the parent and the name, and none of the call's flags.

**So the mount must give both callers one answer.**

| answer | outcome |
| --- | --- |
| the view's | the writer is refused, and the mount never hears of it |
| a fresh one | every name of every read costs a round trip where no lease serves. That is the default mode, which has no such refusal |
| `ESTALE`, or a symlink | both walk again, and the same question comes back |
| a miss, another error, or the other type | the reader is refused although nothing has changed |

Misses and symlinks are confirmed by a fresh read already. Directories and plain files are all the rest.
With `--allow-other` the same goes for a mode, which the kernel checks against an answer that it asks for as it does for `stat`. That case was not run.

**What holds.** The refused call changes nothing, and succeeds once the view ends: after ten seconds at most, or with the device's next update.
`TestAWriterThatAStaleViewMisleadsChangesNothingAndGetsInOnceThatEnds` checks the second through the kernel, in both directions.
It replaces `TestAStaleViewShowsAWriterNoDirectoryThatAFileHasReplaced`, which demanded a fresh answer to every lookup of a directory.

## The fix

An independent test of the mount then showed a wrong answer with the same cause: `mkdir -p` of a directory that another machine had removed exited with 0, and made nothing.

So a directory's lookup is now confirmed too: by a lease if one serves, and otherwise by a fresh read. If it is the same directory with the same attributes, the view's answer is given, and the view lasts.
The read is spared for a thread that `/proc` shows to be in `stat`, or in an `open` for reading. Confirming for every thread passed the same tests, but would leave `--stale` little to gain where no lease serves.

**Cost**, only without a lease: a look at `/proc` for each directory on a path, and a round trip for each if the caller is no such reader, or the mount may not trace it. Not measured.

**Tests.** `stale-writer-is-refused-for-a-former-directory`, `stale-mkdir-p-succeeds-and-makes-nothing`, `stale-writer-is-refused-for-a-former-mode`.
