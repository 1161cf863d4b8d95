# A job's note was blank, and "consistent" across a fork

2027-01-10

**How it showed.** An independent test of a team's daily work printed a job's note as the manual says, with the token still set. A colleague on the other side of a fork was told "consistent".

**The cause.** The job's folder was taken for an ordinary home, so a second, new job was made inside it. Its note had seen nothing, and such a note contradicts no history.

**The fix.** `NewJob` knows a job's own folder, and refuses it under another token. `compare` refuses a note that has seen nothing, whichever wrong home it came from, unless it is an enrolled device's.

**The test.** `TestAJobsOwnFolderGivesItsNoteAndABlankNoteProvesNothing` in `client`.

**The cost.** None for a job that has done any work.
