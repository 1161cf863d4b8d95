# Reading the mount tables of containers

Date: 2027-01-08. Status: built. It fixes the bug where root mounts outside any container. Elsewhere the bug is open.

**The problem.** A container binds a private file over a shared one. Another machine edits the shared file while it is open here, or renames its directory,
and the cover goes (`container-keeps-its-own-cover`). The mount [keeps every cover that it knows of](a-covered-name-keeps-its-node.md), so it lacks only the knowledge.
It may read nothing from another process, and [a probe](asking-the-kernel-for-a-containers-cover.md) gave wrong answers.

## What the kernel shows

On Linux 7.3, a program made 200 mount namespaces, and asked for them.

| who asks | `listns` | `NS_MNT_GET_NEXT` | `listmount` and `statmount`, once each namespace has told its id |
| --- | --- | --- | --- |
| root | `ENOSYS` | works | 200 of 200 |
| an ordinary user, who owns all 200 | `ENOSYS` | `EPERM` | 200 of 200 |
| root of a container, who owns all 200 | `ENOSYS` | `EPERM` | 200 of 200 |

It was a wrong guess that owning a namespace is enough to find it. It is enough only to read it. The list takes `CAP_SYS_ADMIN` in the first user and PID namespaces
(`may_see_all_namespaces`). By its source, `listns` has the same rule (`may_list_ns` in `kernel/nstree.c`), so it would add nothing.
Guessing ids was not tried: Linux withholds the list on purpose.

## The design

`CoveredPaths` is the one place where covers are learnt, and now adds the tables of all namespaces that Linux lists (`kernel/namespaces.go`). The rules in `cover.go` are unchanged.
It runs only when a lookup is about to take a name from its node, or finds a directory under a new name.

| more namespaces, each with a view of the mount | one call, in three runs |
| --- | --- |
| 0 | 0.30 to 0.31 ms |
| 20 | 0.9 to 1.0 ms |
| 200, with 6,200 to 8,400 mounts | 7.5 to 8.3 ms |
| 200, with 4,600 to 5,800 mounts, and no memory of each mount's device | 25 to 27 ms |

That is `BenchmarkCoveredPaths`, at a load average of 115 to 125 on 32 cores. At a load of 6, the bare calls for 200 namespaces and 4,590 mounts took 0.9 to 1.7 ms to list, and 6.7 ms to describe too.
Only the device is remembered, since a mount's parent and path can change.

**What it costs elsewhere.** A container's cover now has the price of the host's own. If another machine replaces the covered name, the host gets `ESTALE` there until the container lets go.
With `--allow-other`, any user who may make a namespace can cause that. The other choice was to uncover a replaced name, as a disk does. But editors save by replacing, and the container's next write would then reach everybody.
Tests that unmount a cover now run in a namespace of their own, since any namespace that is made meanwhile keeps a copy.

## What is left, and how much of it is inherent

The bug stays for an ordinary user's mount, for a mount in a container (`mount-in-a-container-keeps-anothers-cover`), and before Linux 6.12.
The same script ran on go-fuse 2.12.1's loopback, with Bob's changes made in its backing folder. JuiceFS was not run.

| | an edit of the open file | a rename of its directory |
| --- | --- | --- |
| a disk | the cover stays, and the descriptor reads the new version | the cover stays |
| loopback that looks up every name, in three runs of three | the same | **the cover goes** |
| loopback whose names the kernel trusts for an hour | the same | the cover stays, as the kernel does not look the old name up |
| Forkguard, with no list of namespaces | **the cover goes** | **the cover goes** |
| Forkguard, with the list | the cover stays | the cover stays |

**The rename is not inherent, though we first argued so.** The requests are the same with and without a cover (`TestNoRequestTellsOfACoverInAnotherNamespace`), so the answers must be.
On a miss the kernel detaches all mounts below the old name, and we took a miss for the only true answer. But the mount can move the directory first, as it does for a cover that it knows of, and that needs no knowledge.
A trial did so for every renamed directory, and kept the container's cover in three runs of three. It was not adopted: the first call on the old name then takes a second and fails with `EINTR`, also on mounts with no container.

**The edit is not inherent in FUSE.** It follows from our promise that a descriptor keeps its version. An inode has one size and one set of pages, so the new version needs a second inode, and that detaches the cover.
The loopback keeps the cover by making no such promise.

**That the mount cannot know is not proved.** It can, but each way that we have found is ruled out or misleads programs on mounts with no container at all.

| way to know with no privilege | why it is not used |
| --- | --- |
| `/proc/PID/mountinfo` | it is read from another process |
| the container tells the mount its namespace's id | it works, by the first table, but helps only those who know of the bug. They can already bind the file where the mount runs |
| a probe under the file's own name | a `stat` meanwhile shows the old version |
| a probe under a hidden name | see below |

The last is new. The mount's own thread swaps the name with a stand-in (`RENAME_EXCHANGE`, which only the kernel carries out), probes the hidden name, and swaps them back.
On a minimal file system it finds the cover and leaves it, and a `stat` meanwhile must make a lookup (`TestAProbeUnderAHiddenNameMisleadsWatchersButNoStat`).
But inotify reports renames that nobody made, and a descriptor's path in `/proc` is the hidden name meanwhile. That would befall every open file that another machine edits, and each below a renamed directory.
The swap also needs the directory's lock, which `unlink` and `rename` hold during their lookups; that case was not run.
