# A purge left refused saves, and was undone by a restore

Date: 2027-01-09. Status: fixed.

**Found by** a reading of the manual, which listed both as limits. The history shows a refused update whole, with the key of its contents, so every reader could decrypt those until a sweep, or with `retention forever` for good. And after a restore from an older backup, a purged version was readable again.

**Cause.** A log shows only what was applied. And a purge is an amendment, which a restore cuts off.

**Fix.** The search reads all kept epochs anyway, and now takes what refused updates would have written to the path, under each of its tags. Anybody can have a save refused, so such a version is spared like any other if another file had it first, or has it now.

At the end of `resume` or `recover`, a device repeats the purges that it had signed itself (`purgeagain.go`). To repeat all that it knows of was rejected: a backup is the one remedy for a thief's purge.
A version that is a present file again is spared, and named in a warning, since no purge may harm one. The repeat lists the whole tree, and is not taken up again if it is interrupted.

**Expired versions** are in no kept state. No device can name them, since nodes no longer show the entries that had their roots and keys. The next sweeps free their blocks.

**Test.** `TestAPurgeFindsRefusedSaves`, `TestARestoreFromABackupUndoesNoPurge`. `TestThePastUnderRandomRules` now expects refused saves in a plan.
