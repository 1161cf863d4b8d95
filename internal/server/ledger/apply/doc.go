// Package apply makes epochs of the log's entries, and publishes them. It is the one writer of a ledger's
// tree, of its tip, and of the owners of pins.
//
// Invariants:
//   - The headers depend only on the entries and on the state before them, so all nodes make the same ones.
//   - Readers see all of an entry or nothing of it. A writer that has halted publishes nothing.
//   - It writes nothing to disk, and knows nothing of checkpoints but that they may pause it between entries.
package apply
