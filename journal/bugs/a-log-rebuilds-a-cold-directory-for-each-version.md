# A log rebuilds a cold directory for each version

Date: 2027-01-10. Status: open.

**How it showed.** An earlier test saw `log` take 90 s over cold history, and left no script. We made one node with a directory of 100,000 files, saved one of
them 50 times, and let the history cool. `log` of that file took the node 13.3 s of CPU, or 0.27 s for each version. That was 47 s on a machine that CI kept full.
`log -r -n 50` of the directory took 0.3 s of CPU. Every answer was right.

**The cause.** Each step of a log proves two old states. A cold state is a checkpoint with an undo log applied, and each directory on the way is hashed whole, though
the states of neighbouring steps differ in a few entries.

**What could be done.** A node could rewind a huge directory's outline from the nearest state that it has in memory, or keep inner hashes in the undo log, which
[costs 45 bytes an update for each level](../history-in-three-copies.md). Neither was tried.

**The test.** `TestALogOfColdHistoryDoesNotRebuildItsDirectoryForEachVersion`, which is expected to fail. Twenty versions allocate 187 MB beside 20,000 files, and 10 MB alone.
