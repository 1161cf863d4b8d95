# `ftruncate` cut off what another machine wrote later in its own range

**How it showed.** Alice locked bytes 0 to 99 of an empty file and made it 100 bytes long with `ftruncate`. Bob then locked, wrote and synced the next 100.
When Alice closed the file, his bytes were gone, and no call had failed. A tester of the clients found it.

**Cause.** Every `ftruncate` was kept as a cut, and repeated on the newest version when the file was saved.

**Fix.** This concerns a mount whose range locks leave some byte beyond the new size to others. There an `ftruncate` that does not shorten the file
only sets a least size, as `fallocate` does. One that shortens it is saved before it returns, so it comes before what others write afterwards.

**Test.** `TestSettingTheSizeUnderARangeLockKeepsAnotherMachinesRange`.

**Cost.** One more update for such a truncation. SQLite's are of that kind.
