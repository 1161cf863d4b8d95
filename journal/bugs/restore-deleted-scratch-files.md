# Restore deleted scratch files

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of scratch directories.

**How it showed.** `restore` removed or overwrote scratch files that had been written since, and exited with 0. No history keeps them.

**Cause.** It asked only whether the old entry was scratch.

**Fix.** A restore now makes a plan first. A present scratch file stays, with the directories above it. Under a scratch rule, a tree is removed one entry at a time, and each change
has a condition, so a file that is written meanwhile stays too: the restore then plans again. Restoring just that path fails, and says why.
Elsewhere changes have no condition: the history keeps what they replace, and one busy file would stop a restore for ever.

**What that broke**, as an independent test of the fix found. A restore's own files were scratch, so no later restore replaced them: they now keep their history.
And a file whose name a scratch file had taken was removed from where it had moved to: it now stays, with a warning.

**Tests.** `restore-under-a-scratch-rule-cannot-be-undone`, `restore-removes-a-moved-file-whose-name-a-scratch-file-took`, `restore-deletes-scratch-files`, `TestRestoreKeepsScratchFilesWithTheirDirectories`, `TestRestoreKeepsAScratchFileThatIsWrittenMeanwhile`.
