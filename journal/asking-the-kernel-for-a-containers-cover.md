# Asking the kernel for a container's cover

Date: 2027-01-08. Status: built in commit 7d6b0cc7, and taken out. The bug was later [fixed for root's mounts](reading-the-mount-tables-of-containers.md), and is open for the rest.

**The problem.** A container binds a private file over a shared one. Another machine edits the shared file while it is open here, or renames its directory.
The cover goes, and the container's next write reaches everybody (`container-keeps-its-own-cover`). The mount may read nothing from another process.

## Why the mount has to know

A descriptor and a cover both hang on the name's dentry. After an edit, a lookup can do one of three things.

- It gives another node. The kernel detaches the cover.
- It gives the same node. `stat` and `fstat` then ask that node the same question, so either the name shows an old version or the descriptor a new one.
- It fails, for as long as the file is open.

The last two are bearable for a covered file, but not for every open one. So a fix must tell a file that is open from one that is open and covered.

## Ways to ask

The runs were on Linux 7.3.

| way | what it tells | verdict |
| --- | --- | --- |
| `FUSE_NOTIFY_PRUNE`, and then a notice for the inode, which fails if that has gone | that something holds the node. A descriptor looks like a cover (`TestPruningCannotTellACoverFromADescriptor`) | No use for an edit. For a rename, every directory with an open file or a working directory below it would give `EINTR` under its old name. Not built |
| `FUSE_EXPIRE_ONLY`, and a wait for `FORGET` | at most the same | Not run |
| `EBUSY` from `FUSE_NOTIFY_DELETE` | nothing, as it detaches first. It takes no flag to only expire | Not run |
| `EBUSY` from `rename` or `unlink` | only of the caller's namespace | Not run |
| `openat2` with `RESOLVE_CACHED` and `RESOLVE_NO_XDEV` | that some namespace has mounted on the name | Built |

So it was a wrong guess that the kernel never tells. `__follow_mount_rcu` gives up on a dentry's flag for mount points before it asks whose mount that is.
A walk that may not leave the cache then fails with `EAGAIN`, and the same walk without `RESOLVE_NO_XDEV` succeeds.
On a disk, a user with no privilege got `EAGAIN` in 1,000 of 1,000 walks to a file that another namespace had covered, and in none of 1,000 to its neighbour.
It works through FUSE, on an open file, and leaves the cover (`TestAProbeTellsACoverFromADescriptor`). Linux does not promise it.

## The price

A walk stays in the cache only if the kernel trusts the name, and the mount otherwise lets it trust none. So the probe has the name trusted, walks, and takes that back.
But trust belongs to the dentry, and not to a thread. Meanwhile anybody's `stat` reaches the old node with no lookup, and looks exactly like an `fstat`
(`TestAStatDuringAProbeIsLikeAnFstat`). `ESTALE` would make the `stat` try again, but would fail the `fstat`. And a probe is made just when the name has changed.

`TestNoStatShowsTheVersionThatADescriptorKeeps`, in that commit, has no container. It makes 100 edits of an open file, and after each, 80 calls of `stat` from four threads.
The load average was 35 to 100 on 32 cores.

| | `container-keeps-its-own-cover` | calls with the old size, of 8,000, in each of three runs |
| --- | --- | --- |
| no probe | fails | 0, 0, 0 |
| probe | passed, in one run, as did the other tests of covers | 4, 0, 3 |

That trades a leak, which needs a container's own cover, for wrong answers on any busy mount. So the probe was taken out.
This is no proof that Linux has no better way to ask, only that none of these is one.

## What could still be built

- A cover on a *directory* can be found with no trust. A walk to `..` from it, with `RESOLVE_IN_ROOT` too, meets its dentry with no lookup: 1,000 and 0 of 1,000, on a disk. No walk starts from a file.
- For a rename alone, the mount could probe only the files below, each just after a true lookup. A wrong answer would then need a second change between that lookup and the probe. Edits would still leak.
- `/proc/PID/mountinfo` has no such price, but is read from another process, and shows only those that the mount can see.
