# Saving again could not be finished, and moved a colleague's newer file

Date: 2027-01-05. Status: current.

**How it showed.** After `recover --save-again` was interrupted, every later run called the first one's work somebody else's, and
left all renames and removals. And a repeated `mv /www /www.old` took along a file that a colleague had saved since, without a
word.
A reviewer of the commands found these bugs at commit 17496af.

**The cause.** What a run knew of its own versions was only in memory. A directory was judged by its version, which does not cover
what is in it.

**The fix.** A log beside the list records each change before and after it is made, and the next run replays it. If the log ends
before a change's outcome, the run first lets any update under way settle, and then looks whether the entry has the change time
that the update sets. A directory is renamed only if every file below it is the device's own or from before the split. Otherwise
the rename is left, and that file is named.

**The test.** `TestSavingAgainGoesOnWhereverItWasStopped` stops after, and in, each of eleven changes. It replaces a scenario that
raced a signal against the run. Also the case "a directory with newer work in it" of `TestSavingAgainLosesNobodysWork`, and the
scenario `save-again-moves-newer-work-unannounced`.

**The cost.** Repeating a directory's rename lists all of it, twice. A file that is saved there between that listing and the
rename moves along, as with any rename.
