// Package tree has the tries of a ledger's recent states. It loads them from a checkpoint, and has them
// flushed to pages when they outgrow their memory.
//
// Invariants:
//   - Only the goroutine that applies commits to the tries, and nothing is applied during Freeze.
//   - The pages are only a copy of the layers in package store. If they are lost, they are made again.
//   - Load checks every directory that it builds against its hash.
package tree
