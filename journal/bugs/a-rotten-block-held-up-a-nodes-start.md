# One rotten block held up a node's start for minutes

**How it showed.** The whole campaign failed at 4814f7f with `flipped-bits: nodes [0] are not ready`. Three of that node's tables had a flipped bit each.
It should have put its ledger aside and fetched another. After 75 s it was still loading, and had written 130,000 warnings.
The fault campaign found this bug.

**The cause.** The loader went on through the whole tree after a directory could not be read. One block of a table holds hundreds of small directories,
so the rotten one was read again for each. At every such read Pebble tries each bit of the block in turn, to say which one flipped, and the readers wait in line.
The loop that loads the history's hashes went on in the same way. The warnings came from Pebble's statistics, which try a rotten table again without a pause.

**The fix.** Loading stops at the first record that cannot be read. A copy of that cluster now has all nodes ready in 8 s.
A ledger that is kept although it is known to be damaged gathers no statistics, which serve only the compactions that it does not make.

**The tests.** `TestALedgerStopsLoadingAtItsFirstRottenBlock` and `TestALedgerThatIsKnownToBeDamagedGathersNoStatistics`.

**The cost.** None.
