# A fourth node dropped the last good copy of a block

**How it showed.** All three owners of a block had bad copies that no scrub had found. A fourth node with a good copy was drained, and the block was lost.
The developer who fixed [the same bug for small clusters](a-drain-dropped-the-last-good-copy.md) had left this case open.

**Cause.** Owners say from their indexes that they hold a block, and read nothing.

**Fix** (`supply` in `internal/server/blocks/repair.go`). A node drops a copy only if it has sent it to some owner in the same round. If all claim it, it is sent to the last that is asked,
which reads its own copy and replaces a bad one. A full node now accepts blocks of which it has good copies, or full owners would hold up every drop.

**Tests.** `TestADrainingNodeKeepsTheLastGoodOfFourCopies` and `TestANodeDrainsThoughTheOwnersThatHoldItsBlocksAreFull`.

**Cost.** Each copy that a node drops crosses the network once, even if the owners have it from elsewhere. That can double the traffic of adding or retiring a node, within the same budget of 64 MB/s.
It was not timed. Formats and the protocol are the same.
