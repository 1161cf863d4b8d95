# A deferred append starved, and stopped its mount

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. Beside a busy appender, no save on a distant mount returned for 90 s.

**Cause.** The queue repeated a lost race for ever, and never took the file's turn.

**Fix.** It takes the turn, and saves a run of appends to one file as one.

**Test.** `TestAnAppendOfALostLeaseGetsItsTurn`.

**Cost.** None.
