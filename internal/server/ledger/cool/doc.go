// Package cool makes the blocks of cold history: runs of the oldest warm epochs, and merges of runs.
//
// Invariants:
//   - It only proposes. The chain changes once the log has the epoch.Cooling that it returns.
//   - Each epoch is checked against the history's hashes first, since its cold copy takes the place of all others.
package cool
