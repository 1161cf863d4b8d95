# An orphan without the lock's descriptor was not fenced (partly fixed)

**How it showed.** A lock's holder started a worker through a process that then ended, and the worker had closed the lock's descriptor or never had it.
When the lock was lost, the worker's writes were still saved.
A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found this bug.

**Cause.** Linux gives an orphan a new parent, and keeps no record of the old one. The mount knew a holder's descendants by their parents, or by the descriptor.

**Fix** (`internal/access/mount/kernel/forks.go`). The mount listens to Linux's process events, and keeps the ancestors that each living process was born with.
Those are numbered by the mount, so a process ID that is used again misleads nobody.

Linux sends no such events into a container, nor before 6.6 to anybody but root. It also drops them while the mount is paused for longer than its buffer lasts.
So the mount also marks each holder with something that its children inherit (`kernel/mark.go`): it clears eight bits of the soft `RLIMIT_LOCKS`, a limit that Linux does not enforce.
A process that has all of a holder's bits cleared is fenced. Marks add up, so nested holders and several mounts do not undo each other's.

**Still open.** Where there are no events, an orphan without the descriptor is not fenced if it has no mark. That is so if it was started before the holder's first lock,
if it has reset its limits, if `RLIMIT_LOCKS` had been set to a number, or if the mount may not set the holder's limits.

**Why not fence more widely.** An orphan that is older than the mark looks like any other program that was started in the holder's lifetime: Linux shows neither that it was adopted, nor by whom it could have been.
A process group or a session is shared with the other programs of the same script. All those would lose their writes with the lock, which must not happen
(`TestAnOrphanOfTheScriptThatHasStartedAHolderIsNotFenced`).

**Tests.** `orphan_test.go` and `TestAnOrphanIsFencedWhereLinuxTellsOfNoForks` in `internal/access/mount`, and `TestAMarkIsInheritedBesideOthersAndByNoStranger`.
`TestAnOrphanThatIsOlderThanTheLockIsFencedWhereLinuxTellsOfNoForks` is marked as expected to fail.

**Cost.** Each mount reads an event for every fork, exec and exit on its machine, in up to 50 batches a second. A daemon that a program has started, however long ago, now falls under that program's locks.
`ulimit -x` shows a number over 4 × 10¹⁸ in a holder and its descendants. The marks of many nested holders can add up to a stranger's, whose lost lock then fails their writes:
for five of them the chance is about 1 in 400, and for two less than 1 in 100,000.
Marks are never taken off, so for a job that has taken a lock and started its successor 30 times it is nearly 9 in 10.
`TestAStrangersLockDoesNotFenceTheDescendantOfManyHolders` is marked as expected to fail. Taking marks off would let a true orphan write without its lock, which is worse than a reported failure.
