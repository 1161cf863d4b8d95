# A deferred append was not saved after another machine had appended

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount. 

**Cause.** The log had an append as a whole file, on condition of the old version.

**Fix.** It also says how many bytes were appended, and these go to the end of the same file's newest version. Only [the tags](a-replay-guessed-whether-a-batch-applied.md) keep them from
arriving twice. So a copy of the log, or a batch whose outcome the journal has lost, keeps the old condition.

**Left.** If the other machine has renamed or replaced the file, the append is kept in the home and reported, like any overtaken change.

**Tests.** `killed-writeback-drops-an-overtaken-append`, `TestOvertakenAppendsArriveOnceWhereverTheKillFalls`, `TestACopyOfALogRepeatsNoAppend`.
