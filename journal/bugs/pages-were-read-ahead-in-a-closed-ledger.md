# Pages were read ahead in a ledger that had closed

**How it showed.** A reader of the code found it. No run is known to have failed.

**Cause.** `416af8e0` had a goroutine of its own decode the entry that waits, and read its pages. That held the ledger's lock, but did not ask whether a catch-up had closed the ledger before.

**Fix.** That change is taken back, since an earlier measurement had found no gain in it. That measurement's figures are lost, and it was not repeated. The other readers ahead run inside a session or an epoch, which end before the ledger closes.

**Test.** None: the code is gone.
An independent review of the deleted tests found that none asks less of the code that remains.
