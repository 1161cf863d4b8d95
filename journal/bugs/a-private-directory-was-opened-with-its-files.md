# A private directory with files could be opened to everyone

2027-01-10

**How it showed.** An independent test of private directories ran `rule set /keys --readers everyone`, which the manual says is refused. Everybody then read the files, and their past.

**The cause.** A rule that had readers was edited in place, and apply asks for an empty directory only when a rule is new or removed.

**The fix.** Opening a directory replaces its rule. So apply refuses it unless the directory is empty at that very moment, and the new keys open nothing of the past. The root is still edited in place.

**The test.** `TestAPrivateDirectoryIsOpenedOnlyIfEmptyAndKeepsItsPast` in `client`.

**The cost.** To share such files with all, name a group that has everybody, or copy them out.
