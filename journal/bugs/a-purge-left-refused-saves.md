# A purge left refused saves, and was undone by a restore

Date: 2027-01-09. Status: fixed. For expired versions, `purge` now [waits for sweeps](../sweeps-that-a-purge-waits-for.md).

**Found by** a reading of the manual, which listed both as limits. The history shows a refused update whole, with the key of its contents, so every reader could decrypt those until a sweep, or with `retention forever` for good. And after a restore from an older backup, a purged version was readable again.

**Cause.** A log shows only what was applied. And a purge is an amendment, which a restore cuts off.

**Fix.** The search reads all kept epochs anyway, and now takes what refused updates would have written to the path, under each of its tags. Anybody can have a save refused, so such a version is spared like any other if another file had it first, or has it now.

**Tried and undone: repeating a purge.** At the end of `resume` or `recover`, a device repeated the purges that its own key had signed, sparing present files. An independent test purged with a stolen copy of the home.
The backup is the one remedy for that, and `resume` then erased the file again.

**Tried and undone again: a list in the home** (a1c2bb69, a05b8341). Each home repeated only the purges that were ordered in it, so a stolen copy's were not. The marked test passed.
An independent test then restored a backup to undo a second administrator's mistake, and his `recover` erased the file again. Repeating only in `resume`, after a notice, still did that to one who undoes her own.

`TestARestoreFromABackupUndoesNoPurge` and a restore that undoes a mistake take the same steps, and want opposite ends. So only a person can decide.

**Fix for restores.** `resume` refuses until it is given `--repeat-purges` or `--drop-purges`, and `recover` still repeats nothing. The purge is repeated before the generation is signed,
since the device forgets the lost policy once it has recovered, and a kill in between would lose the list. A backup often has the leaked file as a present one. That is spared, as by any purge, and named.

**Expired versions** (`TestAPurgeErasesAVersionThatHasExpired`). The round that expires a version, or the next, frees its blocks. While sweeps fail, a device that had looked the version up can still read it after a purge.
No way to erase it sooner was found. A purge signs roots, and the only records that tie those to a path are the entries that expiry deletes. Keeping them would undo expiry. Erasing whatever nothing names is a sweep,
and one that has failed cannot tell such blocks from those of [the file or history that it cannot read](lost-cold-history-spoils-earlier-states.md). No node shows such a version's key any more.

**Test.** `TestAPurgeFindsRefusedSaves`, `TestAResumeSaysThatAPurgeMustBeRepeated`, `resume-repeats-a-purge-that-a-stolen-copy-made`. `recover-silently-erases-what-a-restore-brought-back` guards against the second attempt. `TestARestoreFromABackupUndoesNoPurge` demands the refusal. `TestThePastUnderRandomRules` now expects refused saves in a plan.
