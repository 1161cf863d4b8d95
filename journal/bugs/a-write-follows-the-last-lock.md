# A write follows its mount's last lock

Status: replaced. [An overtaken rewrite fails](../an-overtaken-rewrite-fails.md) now.

**The problem.** [An overtaken rewrite is ordered first](an-overtaken-rewrite-is-ordered-first.md), and its `close` succeeds. That loses an update if a lock had put its writes last.
Of 18 orders of calls on two real mounts, six did so. In each, Alice opened her output with `O_TRUNC`, Bob rewrote it under a lock, and she then got that lock and wrote. No call failed, and the file kept his text.

| she | why the mount missed it |
| --- | --- |
| had written a header before (two orders), or wrote through an older descriptor into another program's rewrite | only the first write was looked at |
| had asked for the lock before the `open`, or held another range of that lock file | a lock was dated by its owner's first request |
| used `mkdir` as the lock, while Bob's mount held any other | only `flock` and `fcntl` counted |

**Options.**

| | |
| --- | --- |
| Date a lock by its grant, and read the newest version at each write after a new one | That read waits for all of `--writeback`'s queue. With `mkdir` counted, a parallel build would pay it all the time. Not built. |
| Take every write to follow all that its device has heard of | It also covers polling for a marker. But a busy device hears of everything at once, so most racing rewrites would fail again. Not built. |
| **Take it to follow what the device knew at the mount's last lock or new name** | Chosen. A write notes one number. The path's log is read only after a race. |

It also removes the round trip that a first write under a newer lock made. It was not timed.

**Now** three of the six replace Bob's version, as a disk would. The three that had written before his save fail with `EIO`, where a disk would mix the texts.

**What it costs.** A stranger's lock or `mkdir` looks like the writer's own. If one falls between another machine's locked rewrite and a later write of this one, `close` fails unless the rewrite replaces all of it.
And a write that only `ssh` or a marker file orders last is still ordered first, and is found only in the log.

**A wrong guess.** `Info.Epoch` is when an entry was read, and not when it was written. Only the log says which version a size of the history had.

`TestAWriteThatALockOrdersLastIsNeverSuperseded` failed in 40 of its 48 cases before.
