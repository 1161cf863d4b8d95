# A sync deleted a moved file before it was saved anew

Date: 2027-01-10. Status: fixed.

**Found by** an independent test of troubles that other tools' users report. A directory was moved to where its user could not write, with a symlink in its place, and its files were deleted for everybody.

**Cause.** Removals that free a name ran before any copy. A new file under the old name replaced a moved one in the same way, and so did a move into a directory that could not be listed.

**Fix.** Each step that takes a file away waits for the copy of that file. A name changes between a directory and a file in one update, after the upload. Under a full quota an unchanged file is renamed on the servers, so it also works for a colleague's file and for one with two names.

**Test.** `TestWhatHasMovedStaysUntilItIsSavedAnew` and `TestAFileThatHasNoRoomIsNotSentAgain`.

**Cost.** A chain of renames takes an update for each link, up to eight. Each name that changes its kind takes one.
