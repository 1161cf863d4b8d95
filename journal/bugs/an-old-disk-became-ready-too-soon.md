# An old disk became ready too soon

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults, twice. A node on an old disk passed `/readyz` while another was down: after a second start, or if the others had once had their disks replaced.

**Cause.** The disk ceased to count as old once its log had caught up, and not its blocks. And a node went on saying that it had started old, so the others concluded that all had gone back.

**Fix.** Both last exactly until the refill is over.

**Tests.** `old-disk-is-ready-after-a-second-start`, `old-disk-is-ready-beside-nodes-whose-disks-were-once-replaced`.
