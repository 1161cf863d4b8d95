# A hung disk left blocks short of copies

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults. New blocks stayed at two copies for as long as one node's disk hung.

**Cause.** Only missed pings make a node dead, and its process still answered them.

**Fix.** A node refuses pings while it has writes under way, of which none has ended for ten seconds. The others then treat it like one that is down.

`node remove` then waited for it for ever: a node whose log hangs ignores the leader, and never hears that it is to drain. It now says that it cannot, and is counted out like one that is down. Three runs that removed it within 5 s of the hang did not show this.

**Tests.** `hung-disk-leaves-blocks-short-of-copies-for-good`, `a-node-whose-disk-hangs-can-be-removed`.
