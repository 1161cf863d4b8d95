# `SettleFirst` passed an update that a full home had left in doubt

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the client found it. A read called a file absent, and a second later it was there.

**Cause.** A failed write of the journal ends the wait of every caller, and the read waited only for updates whose callers' waits had not ended.

**Fix.** An update counts as unsettled by where it is in the pipeline, whatever its caller was told (`device/unsettled.go`).

**Test.** `TestSettleFirstWaitsForAnUpdateThatAFailedJournalLeftInDoubt`.

**Cost.** None.
