# A log for deferred changes

## The problem

With `--writeback`, a closed file was only in the mount's memory. A job that copied 200 files, unmounted and ended lost 18 of them in one run, and both commands had exited with 0.
And a lease that was lost in a pause failed everything under it, though the other machine had mostly written elsewhere. Removals then failed until somebody ran `sync`.

## Sending a change again

Both need a change that can be made with no lease. Each now has a record: what its paths and their directories held, and what it leaves. It is sent again on condition of those.
A new entry has no ID yet, so an entry is known by its inode number, attributes and ctime. A path that an earlier change of the same update has set needs no condition,
and an absent one needs no read, so a backlog goes in about as few updates as under the lease.

After a true conflict, the later changes under that lease are kept and not sent, since the name that was lost may have been a lock. Removals then fail until an `fsync` has reported it.
That stays: "copy, then delete" would otherwise leave the only copy in one machine's home.

## The log

| | |
| --- | --- |
| Sign each change at once, into the device's journal | One update for each change, which is what deferring avoids. It would also die with its lease. |
| Sync the log before each call returns | Outlives a loss of power, for about 300 µs a call. Not chosen: the mode is for work that can be done again. |
| **Write before the call returns, and sync once for each update** | Chosen. The page cache outlives the process. |

The file is `deferred` in the home, version 1. Before an update is signed, a synced entry names its changes. So after a crash only that update is in doubt, and it applied whole or not at all.
One path's present or past versions say which. Conditions alone would not do: a file that was saved, and then removed by another machine, would come back.

The cost for each change is one write, two `statfs` calls and up to four reads that the lease answers. It was not measured.

## umount

FUSE sends no request when a file system without a block device is unmounted, so `umount` cannot be made to wait. It does `stat` the root first, but so does every `realpath`,
and waiting there would drain the queue all the time. The kernel refuses to unmount what is in use, though. So while anything is queued the mount holds an `O_PATH` descriptor of its own root,
which makes no request when it is opened or closed. `umount` then fails as busy, and `sync DIR` is the command that waits.
