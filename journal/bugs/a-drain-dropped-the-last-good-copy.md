# Removing a node dropped the last good copy of a block

**How it showed.** Of two nodes, one had a bad bit in a block that the daily scrub had yet to find. The other was removed. The command succeeded, and the file was lost.
A tester of the servers found this bug.

**Cause.** A node drops a copy once all owners say that they hold the block. They say so from their indexes, and read nothing.

**Fix** (`internal/server/blocks/repair.go`). If fewer than three nodes remain, a node sends each block before it drops it, even to owners that claim it.
A node that is sent a block reads the copy that it has, and replaces it if it is bad.

**Test.** `TestADrainingNodeMendsTheOnlyCopyThatIsLeft`.

**Cost.** Going down to two nodes or one sends all of the leaving node's blocks. With three or more owners their word was still taken,
until [a later fix](a-fourth-node-dropped-the-last-good-copy.md).
