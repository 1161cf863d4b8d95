// Package undo works out the undo log of some epochs, by comparing the states before and after each.
// Package store keeps the log of each checkpoint, and package cold those of older history.
//
// Invariants:
//   - It writes nothing.
//   - A log has the earlier value of every leaf and counter that an epoch changed, but for those leaves of
//     a directory that it lists as emptied which had not changed until then. The checkpoint before has those.
package undo
