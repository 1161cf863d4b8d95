// Package store is a ledger's database: its keys, the records and layers under them, and what of its
// history it lacks. It knows nothing of the epochs that are only in memory.
//
// Invariants:
//   - A checkpoint begins to exist with one synced batch. Layers that are written ahead of that have a marker,
//     by which they are removed if the batch never comes.
//   - What a directory held at a checkpoint never changes while that checkpoint is kept.
//   - Whoever prunes, or stores what was wanted, holds DB.Reshaping.
//   - The first damage that a handle notes is final for that handle, and for no other.
//   - An epoch that is wanted never passes for empty or expired.
package store
