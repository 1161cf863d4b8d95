# A mistyped move stopped a cluster of two

Date: 2027-01-09. Status: fixed.

**Found by** an independent test of the core. After `node add` with a wrong address, nobody could read or save, or give the right one.

**Cause.** The other node hung up on the moved voter and called only the new address. No correction could be ordered without that voter.

**Fix.** A node that has no leader, and cannot reach a moved peer, calls the address at which this process last reached it (`raftlog/move.go`). It is then like a voter that has yet to learn of the move, which `knownToVoters` allows for.
Once the new address answers, it hangs up on the old one for good. Calling both all the time would let [the old process vote beside the new](a-node-voted-as-another.md).
The address is not stored. After a restart, an edited `join` line gives it.

**Cost.** If the quorum needs the moved node, its old process votes until it is stopped, and the new one may wait for that. Only the log goes back: blocks and news wait for the right address.

**Tests.** `mistyped-move-in-a-cluster-of-two-locks-everybody-out` and `mistyped-move-is-noticed-only-after-the-node-has-moved`.
