# `get --delete` deleted a file that was saved ahead of its walk

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of synced folders. The file was in no history, and the exit code was 0.

**Cause.** What was to go was chosen when the walk reached its folder, which could be near the end.

**Fix.** `get` takes stock of the whole folder before it fetches, and deletes only what is as it was then.

**Test.** `TestAGetDeletesNothingThatIsSavedAheadOfItsWalk`.

**Cost.** One more `lstat` for each local entry, and memory for it, with `--delete`.
