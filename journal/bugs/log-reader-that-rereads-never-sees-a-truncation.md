# A reader of a log missed its truncation

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the mount's fixes. A read below a followed log's old end kept giving the old text.

**Cause.** [Such a reader bypasses the pages](reader-of-a-shrinking-log-gets-eio.md), so the kernel asks for no size, and the mount looked only at the end.

**Fix.** It looks before each such read, as it did when the kernel asked.

**Test.** `log-reader-that-rereads-never-sees-a-truncation`.
