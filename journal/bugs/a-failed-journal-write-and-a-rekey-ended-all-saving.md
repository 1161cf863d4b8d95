# A failed write of the journal and a rekeying ended all saving

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the client found it. Every later save failed with `ErrNotSaved` until the client was opened again.

**Cause.** `Submit` returned an error for an update that it had signed. Once that was void, later ones waited for a caller to hear of it, and none could.

**Fix.** That error counts as the caller's report, as a timeout does.

**Test.** `TestSettleFirstWaitsForAnUpdateThatAFailedJournalLeftInDoubt`, and the scenario `a-failed-journal-write-and-a-rekey-refuse-all-later-saves`.

**Cost.** None.
