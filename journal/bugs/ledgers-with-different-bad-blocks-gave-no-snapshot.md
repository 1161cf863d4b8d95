# Two ledgers with different bad blocks gave no snapshot

**How it showed.** Each epoch was whole in one of two damaged ledgers, but their bad blocks alternated in one table, or were neighbours. Neither could make a snapshot, so backups failed and a new node got no ledger.
A tester of the ledger found this in [a fix that was undone](epochs-that-all-had-lost-stopped-backups.md).

**Cause.** A gap reached from a table's first bad block to its last, and a patch is whole or refused. Also, a scan reads ahead, so it fails on a record that lies next to a bad block.

**Fix** (`salvageEpochs` in `internal/server/ledger/patch.go`). If no node patches a gap in the epochs, the ledger looks up each epoch in it, and asks again for just the runs that it cannot read.
A ledger that meets damage while it makes a patch looks the epochs up in the same way. No epoch is ever given up: if a run gets no patch, there is no snapshot.

**Tests.** `TestALedgerIsMadeFromTwoWhoseBadBlocksAlternate` and `TestALedgerIsMadeFromTwoWhoseBadBlocksAreNeighbours`.
In a trial by hand, 150 pairs of ledgers each got one to four bad bits in one table. Of those, 119 gave exactly the snapshot from before the damage.
The other 31 gave an error, and in each of them both ledgers had a bad bit within about a block of the same place.

**Two faults of the fix.** A tester who attacked it with real nodes found both. Pebble searches a bad block for the flipped bit at each lookup, so a backup that had taken 3 seconds took 28.
And real nodes' blocks end at different epochs, so a run could overlap a bad block on each other node, and there was still no snapshot.
Now the end of a run is found by bisection, a helper stops at its first failed lookup, and a run that nobody patches is halved (`TestALedgerIsMadeThoughEachHelperHasOnlyPartOfABadBlock`). The tester's two backups take 3 and 4 seconds.

**Cost.** A snapshot that cannot be made asks the other nodes again for each halving before it fails, and a node that is out of reach can cost five seconds each time. Formats and the protocol are the same.

**Limit.** Only the epochs' headers and structures are looked up singly.
