# A full disk under the key went unreported

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults. Two nodes said that they were ready, and stopped at the next change of voters, which they could not record.

**Cause.** Only the disk under `data/` was watched.

**Fix.** A node that cannot write `generation` fails `/readyz`, and says why in `cluster status`. It still waits for room at a change of voters, as with any full disk: going on would let an old disk forget those voters.

**Test.** `full-disk-under-the-keys-stops-the-cluster-at-a-change-of-voters`.
