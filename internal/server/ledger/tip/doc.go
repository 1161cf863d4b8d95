// Package tip has what readers need of a ledger at once: the newest epochs with their states, the hash
// tree over all epochs, the amendments and the limits. It proves that one head leads to another.
//
// Invariants:
//   - One goroutine publishes. The epochs of an entry, its index and its limits appear together.
//   - A published epoch never changes, so a reader may go on with it after the lock is released.
//   - No epoch leaves memory before it is in a checkpoint.
//   - Only this package takes the History's lock. It reads Pebble for what has left memory, but never a block.
package tip
