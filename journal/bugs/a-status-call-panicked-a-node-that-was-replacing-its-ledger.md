# A call for its status panicked a node that was replacing its ledger

**How it showed.** The whole campaign failed at 93f45128, with seed 51001: `flipped-bits: node 0 panicked`. The node had started on a rotten table, found the damage within 3 ms, and closed its ledger to fetch another.
It then ended with `pebble: closed`. No save was lost, and no answer was wrong.

**The cause.** A closed frontend still answers calls for its status, so that a node which catches up is not taken for down. Nothing waits for those calls, since they read only memory.
Later the status got the size up to which the node has swept, for `purge`. The first time that the collector is asked for that, it checks its record against the history, which can read the database.
So it took a ledger that closed before anybody had asked.

**The fix.** A closed frontend reports that it has swept nothing. `purge` then waits for that node, as it does for any that is behind.

**The test.** `TestAClosedFrontendGivesAStatusThatNeedsNoLedger`.

**The cost.** None.
