# A failed sync of the ledger's log made a node panic

**How it showed.** A sync of the ledger's write-ahead log failed with `EIO` just as Pebble began a new one. The node ended with a panic that named neither the file nor the disk. Nothing was lost.
A tester of the promises found this bug.

**Cause.** Pebble panics on any error while it changes logs. [An earlier fix](a-failed-open-made-a-node-panic.md) covered only the creation of the next one.

**Fix** (`internal/server/ledger/diskfull.go`). Once the ledger is open, any error of that log other than a write that finds no room ends the process with a message.
So does a failed sync of the ledger's folder, which led to the same panic. A tester of that fix found that it had left out a sync that finds no room, which now ends the process too.

**Test.** `TestALogThatCannotBeSyncedStopsTheNodeInWords`, `TestAFolderThatCannotBeSyncedStopsTheNodeInWords`, `TestAFolderWhoseSyncFindsNoRoomStopsTheNodeInWords`.

**Cost.** An error of the log ended the process before too. A failed sync of the folder now always does, though Pebble could survive one that followed a new table.
