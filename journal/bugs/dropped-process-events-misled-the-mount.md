# Dropped process events misled the mount, and cost it memory

**How it showed.** Linux drops events while a mount is paused or short of CPU. The record of a process that ended then was kept for ever.
A new process with its ID took over its ancestors, and so could be refused writes for a lock that was none of its business.
And a process whose second thread called `exec` was taken for ended, so it lost its ancestors, and as an orphan was not fenced.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** The [genealogy](an-orphan-without-the-descriptor-is-not-fenced.md) ignored the kernel's word that events had been dropped, and took the end of a first thread for that of its process.

**Fix** (`internal/access/mount/kernel/forks.go`). After such a gap, each record is checked against its process's start time before it is used again.
Whenever the records have doubled in number, those of ended processes are removed, and no event removes one.

**Tests.** `TestAProcessIDThatIsUsedAgainWhileEventsAreDroppedMisleadsNobody` and the others of `forks_test.go` in `internal/access/mount/kernel`. Events are really dropped there, but the test moves a record to a new ID, as it cannot choose one.

**Cost.** One read of `/proc` for each process that forks or writes after a gap.
