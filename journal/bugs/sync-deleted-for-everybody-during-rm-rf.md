# A sync deleted files for everybody while its folder was being removed

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of synced folders. `rm -rf` of a watched folder deleted 29 of 42 files for the team.

**Cause.** 300 ms in which no synced file vanished counted as the end of a removal. `rm` spent seconds in an excluded directory.

**Fix.** The home lists the latest deletions, and they are put back if the record vanishes. [No pause can do instead](../what-a-sync-may-believe.md#a-folder-that-is-being-removed). At first `--anew` dropped an old list unread, which an independent test found.

**Test.** `TestDeletionsComeBackOnlyIfTheFolderGoesSoonAfter`, and `sync-deletes-for-everybody-while-its-folder-is-being-removed`.

**Cost.** One more durable write in a run that deletes. A deletion that was meant also comes back if the folder is moved or removed before a run has found it 15 minutes later.
