# A disk without membership was ready too soon

Date: 2027-01-09. Status: fixed.

Found by an independent test of the operator's runbooks. Two such nodes passed `/readyz` while a third was down, so the operator replaced that one's disk too, and lost 12 to 15 of 200 files.

**Cause.** Only `membership` told a node that it had been emptied, and a node that was not emptied excuses one silent peer.

**Fix.** A node with no blocks counts as emptied unless it has [the proof that it never ran](founders-on-empty-disks-began-a-second-history.md).
An old disk had the same fault, and now excuses nobody either, until its next start, if [it shows that it is old](two-old-disks-outvoted-a-silent-voter.md).
Simply calling it emptied kept all voters from being ready when they had gone back together, so that case is left out.

**Tests.** `replaced-disk-without-membership-is-ready-too-soon`, `old-disk-is-not-ready-while-a-node-is-down`.
