# A check called freed scratch files bad

Date: 2027-01-09. Status: fixed.

**Found by** a reading of `check`. `check --at` of a snapshot listed each scratch file that had since been removed and freed as bad, and exited with 1. So no snapshot of a tree with a build cache could pass.

**Cause.** Every error but that of a purge counted as damage.

**Fix.** A scratch file that has expired is counted apart, like a purged one. One that is still in the tree and cannot be read is tampering, as before.

**Test.** `TestACheckOfASnapshotFindsNoFaultWithAFreedScratchFile` fails without the fix.
