# A mistyped move stopped a cluster of two

Date: 2027-01-09. Status: open.

**Found by** an independent test of the core. After `node add` with a wrong address, nobody could read or save, or give the right one.

**Cause.** The other node hung up on the moved voter and called only the new address. No correction could be ordered without that voter.

**Test.** `mistyped-move-in-a-cluster-of-two-locks-everybody-out`.
