# A deferred append tore another machine's call

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the mount found it. A line lay inside the bytes of one `writev`.

**Cause.** An append from a lost lease had its own way to be saved, with no look at the lock on the file's end.

**Fix.** Both ways use package `turns`. A part of a call is no longer deferred, since its lock would end first.

**Test.** `TestAnAppendOfALostLeaseWaitsForTheEndOfAnothers`.

**Cost.** None.
