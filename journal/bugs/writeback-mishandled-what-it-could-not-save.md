# `--writeback` mishandled what it could not save

| how it showed | cause | fix |
| --- | --- | --- |
| A home that was full for a moment lost closed files altogether. | The queue gave up, and then had no room to keep them. | It waits for room, to save or to keep. Meanwhile calls that depend on it fail with `ENOSPC`. |
| A stop left closed files unsaved. | Changes were still deferred after the last wait for the queue. | A mount that is stopping defers nothing. |
| After a lost copy, `rm -r` removed all originals but one. | Only the first removal was refused. | All are, until an `fsync` of the writer, or of a directory above the lost files, has reported the loss. |
| `link` put an empty file into place. | It was not guarded as `rename` is. | Now it is. |
| The writer's `fsync` succeeded after another program's had failed. | One report served everybody. | A loss is recorded by process and by path (`internal/access/mount/loss.go`). |
| `fsync` failed for appends that were saved. | A file kept the error of an old change. | That is reported once. |

Reviewers of the mount found these bugs at commit 17496af.

**Tests.** The scenarios `writeback-drops-files-on-full-home`, `sigterm-leaves-closed-files-unsaved`, `writeback-copy-then-delete-deletes`,
`writeback-link-publishes-empty-file`, `writeback-fsync-succeeds-after-loss` and `writeback-fsync-fails-for-saved-append`.
The first used to make room only once its writers had ended. A `close` whose update is signed now waits for room, so it also does so after 15 s.

**Cost.** After a loss, no removal, rename or link works on that mount until it has been reported, as by `sync` of the mounted folder.
An `fsync` that fails with `ENOSPC` does not take queued changes back: they are saved once there is room.

**Still open.** If the programs that made the loss have ended, nobody may ever report it, and a server's removals and renames then fail until a person runs `sync`.
The mount cannot lift that by itself: `cp` has ended too when `rm` begins, which may be any time later. `TestRemovalsWorkAgainAfterALostLeaseWithNobodysHelp` is marked as expected to fail.
