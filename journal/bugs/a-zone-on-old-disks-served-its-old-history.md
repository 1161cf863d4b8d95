# A zone on old disks served its old history

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. The founders' data went back to when they were the only voters. They formed a quorum of that time, and served.

**Cause.** Only a sole voter compared its disk with the voters in `membership`, and those had no index by which to tell which were newer.

**Fix.** Version 4 of `membership` has the committed voters and their index. A survey starts from the newest that any node remembers, and waits if no log reaches that index.
The voters that were already saved would not do, since they include a change that may never be committed.

If `membership` has gone back too, the later nodes introduce themselves, which only a sole voter used to heed. One of several now does so too, once its survey or its leader
has shown that its peers know no newer policy. That costs a second after a restart of all voters. Whole old folders that no later node reaches still serve until one does: they look exactly like a restart.

**Tests.** `founders-zone-on-old-data-serves-its-old-history`, `founders-zone-on-old-folders-gives-way`, `TestSimulationWithRememberedVoters`.
