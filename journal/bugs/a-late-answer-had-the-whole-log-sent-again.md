# A late answer had the whole log sent again

**How it showed.** With links of 200 KiB a second, a simulated cluster stood for two minutes while the follower that it needed was sent entries that it already had.
A [reviewer of the log's fixes](../reviews/reviewing-the-log.md) found this bug.

**Cause.** A leader was elected again while an entry of its last term was still on its way. Raft answers a message of an old term with an acknowledgement of index 0, only to pass on its own term.
The leader was now in that term, and had yet to learn where the follower's log ended. It took the answer for that of an empty log, and queued everything from the start, up to 16 MiB at once.

**Fix.** A leader ignores an acknowledgement of index 0 unless it has asked about the start of the log (`answersAnOldTerm`). To Raft that is only a lost message.

**Tests.** `TestALateAnswerDoesNotHaveTheWholeLogSentAgain`. Of 400 random schedules with 14 MiB of log and such links, 33 missed the limit of a minute without the fix, and none with it.

**Cost.** None.
