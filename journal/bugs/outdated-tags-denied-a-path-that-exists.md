# Outdated tags denied a path that exists

Date: 2027-01-10. Status: current.

**How it showed.** While a device was idle, a directory got readers of its own. The device's first `TryLock` or `Own` there gave `ErrNotExist`, and
its first `quota list` showed no quota. An independent record of clients' requests found these at commit 250a4590.

**The cause.** A path's tags come from the policy at hand. Reads asked again if the answer came with other keys, and updates are void then.
These three made the tags once.

**The fix.** The loop of reads is now `askAt`, and all four go through it. A lock that was granted stands, since it is on the entry and not on its tags.

**The test.** `TestAnIdleDevicesFirstCallFindsWhatIsInADirectoryThatGotReaders`.

**The cost.** One more round trip for the first call after a change of keys. With this fix and those of withdrawal, a small run of the peak took 909 and 941 µs of the
clients' CPU for an operation, and 906 and 878 without them. Those runs alternated on a machine that CI kept full, so they could not show a few percent.
