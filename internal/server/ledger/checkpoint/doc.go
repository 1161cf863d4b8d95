// Package checkpoint writes to Pebble what has been applied since the last checkpoint.
//
// Invariants:
//   - One is written at a time, and it ends between two entries of the log.
//   - Applying waits only while that end is chosen, and not while the checkpoint is written.
//   - The caller's sync comes before the commit, and the history hears of a checkpoint only after the commit.
//   - One that fails leaves the last one as it was.
package checkpoint
