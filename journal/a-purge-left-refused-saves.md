# A purge left refused saves, and was undone by a restore

Date: 2027-01-09. Status: fixed for refused saves and for the purges of whoever resumes, open for others' and for expired versions.

**Found by** a reading of the manual, which listed both as limits. The history shows a refused update whole, with the key of its contents, so every reader could decrypt those until a sweep, or with `retention forever` for good. And after a restore from an older backup, a purged version was readable again.

**Cause.** A log shows only what was applied. And a purge is an amendment, which a restore cuts off.

**Fix.** The search reads all kept epochs anyway, and now takes what refused updates would have written to the path, under each of its tags. Anybody can have a save refused, so such a version is spared like any other if another file had it first, or has it now.

**Tried and undone: repeating a purge.** At the end of `resume` or `recover`, a device repeated the purges that its own key had signed, sparing present files. An independent test purged with a stolen copy of the home.
The backup is the one remedy for that, and `resume` then erased the file again.

**Fix: each home lists the purges that were ordered in it**, and its `resume` repeats only those. A stolen copy writes to its own list. A mistaken purge is as good a reason for a restore, so `resume` with no head says what it will repeat, and which file to delete.
At first `recover` did so too (a1c2bb69). An independent test restored a backup to undo a second administrator's mistake, and his `recover` erased the file again, unannounced: `recover-silently-erases-what-a-restore-brought-back`.

**Open: purges from other homes** (`TestARestoreUndoesNoPurgeOfAnotherAdministrator`), or from a release that kept no list. That test and that scenario take the same steps and want opposite ends, so only a person can decide, and gets a warning. So does a repeat that fails; one that is killed is not taken up again.

**Open: expired versions** (`TestAPurgeErasesAVersionThatHasExpired`). The round that expires a version, or the next, frees its blocks. While sweeps fail, a device that had looked the version up can still read it after a purge.
No fix was found. A purge signs roots, and the only records that tie those to a path are the entries that expiry deletes. Keeping them would undo expiry. Erasing whatever nothing names is a sweep,
and one that has failed cannot tell such blocks from those of [the file or history that it cannot read](lost-cold-history-spoils-earlier-states.md). No node shows such a version's key any more.

**Test.** `TestAPurgeFindsRefusedSaves`, `TestAResumeSaysThatAPurgeMustBeRepeated`, `resume-repeats-a-purge-that-a-stolen-copy-made`. `TestARestoreFromABackupUndoesNoPurge` and `TestARepeatedPurgeSparesAFileThatTheRestoreBroughtBack` fail without the list. `TestThePastUnderRandomRules` now expects refused saves in a plan.
