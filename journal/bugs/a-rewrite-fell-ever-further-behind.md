# A rewrite that lost races fell ever further behind

Date: 2027-01-10. Status: fixed.

**How it showed.** The scenario `stale-open-of-a-linked-file-fails` hung once on a busy machine. With twelve copies on four cores, a `close` had not returned after six seconds in ten of them, with 250a4590. We first blamed a change of our own, which took a new stale view at each attempt.

**Cause.** Each attempt read the file's history back to its truncation, looking for a locked write. So each was slower than the last, and lost more surely. The turn did not help, since the other machine's rewrites looked at it only after losing a race themselves.

**Fix.** A draft remembers how far it has read. A mount that has ever lost a race for a file looks at its turn before any kind of save. All twelve copies then ended, and no save took a second.

**Test.** `TestARewriteThatLosesRacesReadsTheHistoryOnlyOnce`.

**Cost.** One read in 0.1 s while such a file is being rewritten.
