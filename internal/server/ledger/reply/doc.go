// Package reply builds the replies to sessions: the way from a client's head to a newer one, and the
// proofs of its saves and reads.
//
// Invariants:
//   - It only reads the ledger. What it knows of a client is in that client's Cursor.
//   - A read is answered from the state at the base of a receipt, and only if that is fresh enough for it.
//   - A reply is good until its ProofBuilder is released.
package reply
