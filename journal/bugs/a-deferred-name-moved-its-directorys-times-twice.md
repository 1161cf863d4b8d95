# A deferred name moved its directory's times twice

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. With `--writeback`, a directory showed the time of a `mkdir`, and a later one once that was saved.

**Cause.** Apply gave a directory the time of the update, and one update has many changes.

**Fix.** A change can carry its own time, and a deferred one carries what programs were shown. A writer chooses the update's time anyway, so this gives him no new right.
Setting the directory's times by a further change would need the right to write in its parent.

**What failed.** Taking the time in apply's loop changed nothing that programs saw: a lease's cache and `log` replay changes in loops of their own. It is now taken in the step that all three share.

**Cost.** About 9 bytes for each deferred change of a name, behind a new bit in its condition. Old bytes decode as before.

**Left.** A change that is sent again, after a lost lease or a kill, has the time of that update.

**Tests.** `deferred-name-moves-its-directorys-times-twice`, `TestAChangeWithItsOwnTimeGivesThatToItsDirectory`.
