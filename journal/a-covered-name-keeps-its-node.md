# A covered name keeps its node

**The problem.** A private file that was bound over a shared one was silently uncovered, and the next write went to everybody. Two scenarios showed it: the shared file was open while another machine edited it, or its directory was renamed.
They have one cause. `fuse_dentry_revalidate` (`fs/fuse/dir.c`) calls a name invalid if its lookup gives another node, a miss, or any error but `EINTR` and `ENOMEM`, and the kernel then detaches every mount at or below it.
So a save by renaming, a removal and a failed lookup uncovered it too.

**The design** (`cover.go`). The mount remembers which node the kernel has under each name. Before it gives any other answer, it reads `/proc/self/mountinfo`, and walks each covered path through those names.
A name on such a path keeps its node. If the name no longer means that entry, the node is stranded: it leads to its covers, and refuses every other request that may have come by a path.
A renamed directory is moved instead. The mount's own thread looks up the new path, on which the kernel moves the directory with its mounts, and the lookup of the old name gets `EINTR`.

| option | verdict |
| --- | --- |
| one node for all versions, with some descriptors past the pages | not built. `fstat` and `mmap` name no descriptor, so some would get another version's size or bytes. It does nothing for renames |
| keep the node until an `open` shows that the name is not covered | not built. One `open` through a bind mount without the cover detaches it everywhere, and `stat` would be old for every open file |
| `ENOMEM` whenever the answer has changed | not built. The private file could not be reached, not even by `umount`. It is used only where the lookup has failed anyway |
| keep a renamed directory under its old name too | not built. `rm -r` of the old name would empty the new |
| keep and strand, or move | chosen |

**Why the old name gets `EINTR` and not a miss.** The kernel applies the answer to the directory that it had when it began the lookup, even if it has moved that since. A request does not say whether it is such a lookup.
So for a second after the first of them, all get `EINTR`.

**What it costs.** A map entry for each name that the kernel knows. One reading of the table when another machine has changed what such a name means, and none for a lookup whose answer stands, for a plain miss, or after the mount's own changes.
It was not timed.

## Covers in other namespaces

A container's own cover is in no table that the mount may read, and mounting makes no request that a `stat` does not (`TestNoRequestTellsOfACoverInAnotherNamespace`, with a minimal file system).
So unless it [probes, which has a price](asking-the-kernel-for-a-containers-cover.md), the mount must answer alike with and without one. Without one, close-to-open demands a miss for a renamed directory's old name, and a second node for a file whose old version a descriptor keeps. Each detaches the cover.
Linux makes no such promise on a disk either: on ext4, renaming a file over one that another namespace had covered uncovered it, and that namespace's next write went to the shared file.

| way to see them | verdict |
| --- | --- |
| `NS_MNT_GET_NEXT`, `listmount` and `statmount` | written (commit f98e2bf2), and removed without ever having listed a namespace. Newer kernels allow the first only to root in the first PID namespace (`may_see_all_namespaces`), and ours refused it. [It was built later](reading-the-mount-tables-of-containers.md), so this section now holds only for other mounts than root's |
| `/proc/PID/mountinfo` of every process | not built. The mount reads no other program's state to decide an answer. It would work for containers below the mount's PID namespace, at the price of a scan of all processes for each changed name |
| `FUSE_NOTIFY_DELETE`, which says `EBUSY` for a mount point | it detaches the mounts before it looks |

A cover that is made in the mount's namespace also keeps its copies in containers (`container-keeps-the-cover-that-it-inherits`).

## What is left

- A cover that is mounted between the reading of the table and the kernel's taking of the answer is lost. That needs another machine's change to that name while `mount` runs.
- A lookup of a directory's old name that began before its move, and takes over a second to reach the mount, still detaches its covers.
- Without `/proc` there is no table.

**The tests** are in `cover_test.go`, beside the two scenarios.
