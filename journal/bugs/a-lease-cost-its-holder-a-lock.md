# Trouble with a lease cost its holder a lock

**How it showed.** With no fault at all, another user could get a lock that a program still held and relied on, in two ways.
The program kept asking for a lease where that user kept writing. Or that user recalled one of its leases, and saving what had been deferred
under it took longer than the rest of the term. The first holder was told of the loss, so the lock never had two holders.
A reviewer of [the refused work](../reviews/the-refused-work.md) found this bug.

**The cause.** One renewal names all of a process's leases and locks, and a node declines a renewal whole. It declines one that asks for a lease
where others write, and one that keeps a recalled lease.

**The fix.** After a declined take, a renewal that is due goes alone. And a renewal lists the recalled leases that it keeps as `lapsing`: each keeps
the term that it had, and the other holds get a new one. Safety does not depend on that list, since a holder stops relying on a lease the moment
that it is recalled. At most 16 leases can lapse at once. With more, renewals are declined as before until some have been released.

**The tests.** `TestDeclinedLeasesCostNoLock` and `TestASlowReleaseOfARecalledLeaseCostsNoLock` in `client`, and
`TestALapsingLeaseRunsOutWhileTheOtherHoldsAreRenewed` in `state`.

**The cost.** The formats of a renewal and of a device's record of holds have changed. Each grows by a byte.
