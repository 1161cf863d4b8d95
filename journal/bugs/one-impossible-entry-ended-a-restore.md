# One impossible entry ended a `restore`

Date: 2027-01-05. Status: current.

**How it showed.** [The fuzzer](fuzzing-the-commands.md) stored a symlink with an empty target. No state that held it could be restored: the honest files beside it did not come back either.
The fuzzer of the commands found this bug.

**The cause.** A client refuses to save such a symlink, and with it the whole update. Extended attributes a few bytes longer than a client allows would do the same.

**The fix.** `restore` leaves such symlinks out, restores the rest, and then fails with the name of the first and their number. Attributes that are too long count as unreadable, with a warning.

**The test.** The third seed of `FuzzCommandsOnAHostileWritersEntries` in `client`. The fix costs nothing.
