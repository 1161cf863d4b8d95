# A `--stale` mount changed, removed and locked by an old view

| how it showed | cause | fix |
| --- | --- | --- |
| `truncate` brought back an old version's bytes. | Only `open` checked for a newer version. | `truncate` does too. |
| An open for writing found an old version. | A thread's mark for a second try outlived that try. | Lookups are fresh for as long as the mark is there. |
| After `rm` of a rotated name, appends to the open log vanished. | The node of the old view counted as removed. | Removing or replacing an open file checks its ID in the same update. If another file has the name, only that one goes. This holds in every mode. |
| `flock` succeeded on two machines. | The open found a removed lock file, and the kernel does not pass on `O_CREAT`. | Opening an empty file is fresh. For any other, the first lock checks the name, and fails with `ESTALE`. |
| `mkdir` as a lock guarded old data. | A lease that came after three seconds did not end the view. | Its first use does. |
| Setting one extended attribute erased another machine's. | They are saved as one set, which came from the view. | The set is read anew. |

Reviewers of the mount and of the client found these bugs at commit 17496af.

**Tests.** The scenarios `stale-truncate-brings-back-old-version`, `stale-open-for-writing-gets-old-version`,
`stale-unlink-drops-open-files-writes` and `stale-flock-has-two-holders`; `TestAChangeUnderALateLeaseEndsTheStaleView` and
`TestSettingAnAttributeKeepsOneThatAStaleViewHides`.

The first reproduction of the late lease held back the lease's take while the mount read. Now that reads are sealed first, they wait behind the take, so the mount has the lease before the other
machine starts. That machine then times out, since the scripted server recalls no lease. With `settings seal auto` the reproduction runs as before: it passes, and reads old data without the fix.

**Cost.** Under `--stale`, one fresh read for each open of an empty file, first lock of a reader and change of an extended attribute.
The mount cannot tell whether a file lost its name before or after a stale open, so that `ESTALE` comes in both cases.
