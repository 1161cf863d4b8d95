# Failed reads and a failed fstat ended a node

Date: 2027-01-09. Status: fixed.

Found by an independent test of disk faults.

**A panic.** Pebble asks for the size of a log that it reuses, and panics if that fails. The node now stops with a message, as for any other failure of that log.

**An exit.** A node that cannot read a page of its tree opens its ledger again. If it was alone and the disk still failed, it exited, and called its data damaged. It now tries every 2 s until the disk answers. At a start it still exits with the error.

**Tests.** `TestALogWhoseFstatFailsStopsTheNodeInWords`, `sole-node-outlasts-read-errors`.
