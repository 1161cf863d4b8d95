# A restore removed too early, or too late

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of quotas.

**How it showed.** A restore that a quota refused had removed a file and put nothing in its place. Another, whose result fitted, was refused on every run.

**Cause.** Changes went in the order of their names, and a batch was halved anywhere, even between a removal and its replacement.

**Fix.** An entry and its replacement are one group, which is never split. Plain removals go last. Removing first would always fit, but a refusal would then leave neither tree.
So only after a quota's refusal does the restore add up what is left to do, as apply would. If that fits, it frees room first. If not, it fails with nothing removed.
A first version let a result pass that was over the limit but no larger than the present, as apply does for one update. The model test `TestThePastUnderRandomRules` showed that its additions were then refused.

An independent test of the fix found two more refusals. The sum counted purged files, which it now leaves out. And renames in a directory that was over its quota could no longer be undone, so each is now one group.

Over a quota, a move of more than 256 entries to another directory could still not be undone, since no update held both halves. After a quota's refusal, a restore now renames back each entry that has only been moved (`restoremoves.go`).
It leaves moved entries that have changed too, since a refusal could then follow, and leave them under neither the old contents nor the new name.

Another independent test found that room was made too late where a file and a directory changed places: such steps were ordered by their kind. They now go by the bytes that the sum found,
and what new directories hold comes last of all. `TestRestoreMakesRoomWhereFilesAndDirectoriesChangePlaces` and `restore-under-a-quota-stops-for-good-where-a-file-took-a-directorys-name` fail without that.

**What is left.** If others fill the quota or the servers fail after that, the removed entries are only in the history until the restore is run again.
A directory that is too large for one update, and gives way to a file, is emptied first.

**Tests.** `TestRestoreUndoesMovesOverAQuota`, `restore-cannot-undo-renames-over-a-quota`, `restore-counts-a-purged-file-against-the-quota`, `restore-removes-a-file-without-its-replacement`, `restore-under-a-quota-never-succeeds`, `TestRestoreMakesRoomOnlyIfItsResultFits`.
