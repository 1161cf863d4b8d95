// Package prune finds how far history may expire, and deletes the records that no retained state needs.
//
// Invariants:
//   - It deletes by the limits of the last checkpoint, which a crash cannot take back.
//   - Any prefix of its work leaves a good ledger.
//   - It keeps the hash of every epoch, and the epochs whose results a device may still be owed.
package prune
