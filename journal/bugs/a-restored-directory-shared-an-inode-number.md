# A restored directory had the inode number of the one that was moved aside

**How it showed.** After `mv d d.old` and a `restore` of `d`, `diff -r d d.old` on a mount found no difference, though there were some.
`d` had been made on a mount with `--writeback`. A tester of the clients found it.

**Cause.** Such a directory has its inode number in an extended attribute. `Recreate` left that out for files, but copied it for directories.

**Fix.** It copies none.

**Test.** `TestARestoredDirectoryHasAnotherInodeNumberThanTheOneThatWasMovedAside`.

**Cost.** None.
