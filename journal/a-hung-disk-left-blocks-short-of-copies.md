# A hung disk left blocks short of copies

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults. New blocks stayed at two copies for as long as one node's disk hung.

**Cause.** Only missed pings make a node dead, and its process still answered them.

**Fix.** A node refuses pings while it has writes under way, of which none has ended for ten seconds. The others then treat it like one that is down. `node remove` still waits for it to drain, unless it is stopped.

**Tests.** `hung-disk-leaves-blocks-short-of-copies-for-good`.
