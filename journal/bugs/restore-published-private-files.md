# `restore` published private files

Date: 2027-01-05. Status: current.

**How it showed.** A private directory was emptied and its rule removed. A former reader then restored the tree above it, and
everybody could read the old secrets.
A reviewer of the commands found this bug at commit 17496af.

**The cause.** `restore` wrapped each file's key for whichever zone its path is in now, and never compared that with the zone that
it had been in.

**The fix.** An entry comes back only if it stays in its zones, or if all who would read it are administrators or were its readers
then. If the zones have changed at all, a dry run checks every entry before the first update. `restore --version` and the copies
that `recover --save-again` makes pass the same check. To restore such a directory, an administrator makes it and gives it its
readers again.

**The test.** `TestRestoreGivesNothingNewReaders`, and the scenario `restore-publishes-private-files`.

**The cost.** One more read for each restore. Where zones have changed, it reads the differences twice.
