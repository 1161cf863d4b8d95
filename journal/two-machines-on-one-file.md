# Two machines on one file: appends, locks and deferred changes

2027-01-05. Four short scripts showed the problem. Of 200 lines appended from two mounts, half were lost. `flock` succeeded on
both machines. With `--stale --writeback` a `git push` was acknowledged and lost, and a race of two `mkdir`s dropped an unrelated
file. Each is now a test. Except where a test is named, the other options below were weighed on paper only.
Who found it was not recorded.

## Appends

A draft that holds only appends is saved if the file is still the version that it began from. If not, the bytes move to the end
of the newest version and the save is tried again. Only the last block is fetched and sent.

- **An append in the protocol** would need no retry, but the servers cannot join encrypted blocks.
- **A lock for each append** costs two more updates, and a dead holder stalls the log for two seconds.
- **Saving each `write` at once** costs an update and up to a block for each line. We wait a quarter of a second instead, unless
  the file is also open for reading on this mount: that reader would see bytes at a place from which they may still move.

Two things were not obvious. The kernel cuts a cached write at a page's border, so a save between the halves would tear a line;
appends therefore bypass the page cache. And an interrupted save cannot simply be made again, as the first may have applied. It
runs to its end without its caller (`TestAnInterruptedAppendIsNotSavedTwice`).

For `tail -f`, an open file moves to a newer version only if that begins with the old one, which the block hashes show. Following
every change, as NFS does, would let a reader mix two versions, and change a program under those who run it.

## Locks

The verified lock is the client's. The mount had to decide **what a lost lock forbids**.

- **Writes to the locked file** are not enough. SQLite commits by removing its journal. A holder that is paused just before that
  is rolled back by the next, and would then remove that one's journal and report success. `flock lock command` guards only
  other files.
- **Everything on the mount** is too much: one forgotten daemon would stop all other programs.
- So it forbids every change by the process that took the lock, the one that opened its descriptor, and their descendants. The
  opener is there for `( flock 9; ... ) 9>lock`, where the locker exits at once. A descendant that has been orphaned escapes.

A locked file is saved like an append, by compare-and-swap with only the written ranges laid over the newest version. Otherwise two
machines with different ranges would undo each other.

The kernel reports a last `close` only after it has returned, and that is when a `flock` ends. So `flock f true` on one machine and
`flock -n f` just after it on another could fail for no reason. A `flock` that may not wait now waits 0.15 s. That makes it rare, not impossible.
Read-only descriptors now cost a request at `close`, since closing any descriptor must release `fcntl` locks.

## Deferred changes

`--writeback` checks each change against the tree under an exclusive lease, and fences it with that lease. The kernel's lookup
just before is not enough, since the lease may have been granted after it. Whatever fails the check is sent at once, so that the
servers choose the error. The queue shows its changes in an overlay only until they are saved; keeping them until the lease
ends would have hidden a `put` by the same device.

Two mistakes of our first version:

- When a lease was lost, the next change that was not deferred went ahead, even if it was the removal of what had just been
  copied. Failing every change until `fsync` would drop unrelated files again, so only the next removal or rename fails.
- A change whose lease ended while it was being checked was sent at once, but still fenced, and so failed with `EIO`.
