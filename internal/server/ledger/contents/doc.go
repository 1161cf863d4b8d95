// Package contents names the blocks that a ledger's states need, for sweeps, backups and counts of copies.
//
// Invariants:
//   - It only reads.
//   - A walk that cannot name them all fails, so no block is freed on a guess.
//   - A block may be visited many times. Versions that have been purged are left out.
package contents
