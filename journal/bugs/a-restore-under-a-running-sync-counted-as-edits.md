# A restore under a running sync counted as edits

Date: 2027-01-10. Status: fixed.

**Found by** a review of the manual's limits. A backup was restored over a watched folder, and its old files replaced newer ones for everybody.

**Cause.** A restore was known only by its record, which can come long before or after the files.

**Fix.** The record remembers a hash of each earlier version. A file that has one of those again, with an earlier time, is kept as a conflict. An earlier time alone would not do, since `mv`, `tar` and a colleague's fast clock give that too. A file that comes from another synced name, as after `mv f.bak f`, counts as an edit.

An independent test broke the first fix twice. It forgot a version once it had met it, so a second restore went through. And it let any file pass that was born before the agreed version, as a backup is that is moved into place.

**Test.** `TestABackupThatIsRestoredBetweenRunsReplacesNothing`, and `sync-takes-a-backup-that-is-restored-over-its-folder-for-edits`.

**Cost.** Up to 1 MiB of the record. Restoring one file on purpose gives a conflict, and takes a second step. A restore that keeps no times, and what `rsync --delete` removes, still count as the user's changes.
