# A reader saw a deferred append that then moved

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. A follower read one record twice, and never read the other machine's.

**Cause.** The save that comes before such a read was only deferred.

**Fix.** An append is deferred only while its file is open for nothing else. Any other open, and any truncation, waits for it.

**Test.** `TestNoProgramReliesOnWhereADeferredAppendLies`.

**Cost.** `echo >>f; cat f` waits for one update, as it does without `--writeback`.
