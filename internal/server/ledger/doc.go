// Package ledger is a node's copy of the file system and its history, and makes the proofs that clients ask for.
// It knows nothing of the network. This package opens the parts, joins them and closes them. Each has a package below this one.
//
// The current state is in memory as far as it fits, and otherwise in pages. A checkpoint writes what changed
// to Pebble in the background; until then the replicated log is what makes an epoch durable.
//
// Invariants:
//   - No part points back to the Ledger, or to a part that uses it.
//   - Open checks the last checkpoint against its header before anything is served from it.
//   - Nothing may be sent once Store.Err is not nil.
package ledger
