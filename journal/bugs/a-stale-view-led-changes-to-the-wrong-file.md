# A stale view led changes and locks to the wrong file

All of these took `--stale` and no fault. Another machine had made its change before the call began.

| how it showed | cause | fix |
| --- | --- | --- |
| After a symlink was switched, `rm current/f` removed the old target's file, and two machines held the lock `current`. | The kernel followed the old symlink, and only the last name was checked. | Each lookup of a symlink is confirmed by a fresh read. If it has changed, the view ends. |
| `chmod log` changed `log.1` after a rotation, if a program had that open. | Changes to an open file follow it, and the kernel does not say whether they came by path. | So is each lookup of a file that is open. |
| `rename` succeeded and did nothing. | The old view showed both names as links to one file, and the kernel then sends no request. | So is each lookup of a file with several names. |
| Two machines held a lock after `fchmod` of a lock file that had been replaced. | The `fchmod` found the file removed, which switched off the check before the first lock. | The handle remembers that, and the lock fails with `ESTALE`. |
| `setxattr` between a `write` and its `close` erased another machine's attribute. | The `open` had compared only the contents with the newest version. | It compares the mode and the extended attributes too. |
| `close` of a new file never returned, and kept sending updates, where a symlink had taken the place of its directory. | The symlink's ID was taken for the directory's, and was found at the same path after each refusal. | Creating checks that it is a directory. If not, the view ends and the kernel walks the path again. |

A [reviewer of the mount's fixes](../reviews/reviewing-the-mount.md) found these bugs.

**Tests.** `oldview_test.go` in `internal/access/mount`.

**Cost.** Under `--stale`, a path through a symlink or to an open or linked file costs a fresh read, as it does by default.
