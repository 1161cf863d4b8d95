# A bad bit in one ledger's manifest had live blocks freed

**How it showed.** One bit was flipped near the end of one node's `data/ledger/MANIFEST`. The node started, and said that it was ready. Its next sweep deleted
7 of 12 present files from the cluster's bucket, with no word in any log. A tester of the servers found this bug.

**Cause.** Pebble takes a damaged last record of its manifest for a write that a crash cut short. It dropped the tables that the record listed, and replayed its newer log on top.
So the ledger had its newest checkpoint, and lacked some before it. Loading checks only the present state, which was whole because the same directories had been written again since.
A sweep took the live blocks from the oldest checkpoint and the epochs after it, and did not notice that epochs were missing. A snapshot would have passed the gap on.

**Fix** (`internal/server/ledger/bookmark.go`). Each checkpoint writes a key with its size, and deletes that of the one before. Whichever file is at fault, checkpoints that
are lost in the middle take a deletion with them, and two such keys are left. That ledger does not open and gives no patches, so the node gets another as it does
[after other damage](every-node-gave-up-its-ledger.md). A sweep now also keeps every file of the last checkpoint, whatever the epochs say.

Checking the manifest itself cannot tell a bad bit from a crash. Reading every epoch at the start would take as long as the history is large.

**Tests.** `TestALedgerThatHasLostACheckpointInTheMiddleIsDamaged` and `TestAPresentFileIsLiveThoughItsEpochIsLost`.

**Cost.** A checkpoint has two more small records, which earlier programs ignore. A sweep reads the directories that have changed since the horizon once more.
A node that is alone needs its backup after such damage. A gap that an earlier version left is not found: it can still cost old versions of files, but no present one.
