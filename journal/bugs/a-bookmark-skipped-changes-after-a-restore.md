# A bookmark skipped changes after a restore

Date: 2027-01-10. Status: current.

**How it showed.** A program kept a watcher's bookmark across a restore of the servers. It went on with no error, and never heard of a file
that was saved after the `resume`. An independent test of forks and keys found this bug at commit 250a4590.

**The cause.** A bookmark was an epoch's number, and the new history used the lost one's numbers again.

**The fix.** A bookmark also has the device's head, and `WatchFrom` has the servers prove that this is on the present history. Otherwise it
fails with `ErrExpired`. To go on from where the histories part would not do: the program has acted on changes that no longer exist.
The generation alone would have missed the two sides of a fork. A bookmark of an earlier release is taken until the first `resume`.

**The test.** `TestABookmarkIsGoodOnlyOnItsOwnHistory`.

**The cost.** One request for each `WatchFrom`. A bookmark is about 70 characters longer.
