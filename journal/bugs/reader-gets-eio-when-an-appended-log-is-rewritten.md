# A reader got EIO when an appended log was rewritten

Date: 2027-01-09. Status: fixed.

**How it showed.** An independent test of the mount's fixes found it. `>> log`, `> log` and `cat log` on one mount stalled for seconds, and a read failed.

**Cause.** After [an earlier fix](reader-gets-zeros-while-a-log-is-truncated.md), the read held a page and waited for the size to fall. That waited for an append, which waited for the page.

**Fix.** The size now falls under the inode's lock: see [the zeros of the same load](reader-gets-zeros-when-an-appended-log-is-rewritten.md).

**Test.** The scenario `reader-gets-eio-when-an-appended-log-is-rewritten`.
