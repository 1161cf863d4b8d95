# `--writeback` checked a change and queued it in two steps

**How it showed.** Two programs on one mount appended to a log, every `fsync` succeeded, and a third of the lines were missing.
And `O_EXCL` on the mount and `put --exclusive` on the same home both got one name.
Reviewers of the mount found this bug at commit 17496af.

**Cause.** A deferred change is checked under a lease, which keeps out other devices only. Another change of the same device could
come between the check and the queue, be on its way to the servers during the check, or overtake the queue.

**Fix.** Every change first claims its paths (`internal/access/mount/claim.go`). One whose claim has overlapped another is not deferred, so the
servers decide. The client passes all of its other updates through the queue as well (`Client.OrderUpdates`): each waits for
what is queued, and keeps its claim until it has an outcome.

**Tests.** The scenarios `writeback-loses-appends` and `writeback-and-put-both-take-a-name`.

**Cost.** Changes that meet on one path are saved before they return. Each update of a command beside the mount waits for the queue.
