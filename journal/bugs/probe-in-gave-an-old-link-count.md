# `ProbeIn` gave a directory's old link count

Date: 2027-01-10. Status: fixed.

**How it showed.** An independent test of the client found it. The count missed a colleague's `mkdir` beside a leased directory.

**Cause.** The parent of a leased directory was answered from the lease, which does not cover its count.

**Fix.** That one case asks the servers.

**Test.** `TestProbeInCountsTheLinksOfADirectoryAboveALease`.

**Cost.** A round trip for the first lookup of a leased directory's own name.
