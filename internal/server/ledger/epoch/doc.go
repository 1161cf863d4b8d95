// Package epoch has the values that a ledger's parts and their callers share: the items of the log, the
// epochs that are made of them, the state after one, and the limits that say what may be thrown away.
//
// Invariants:
//   - It has no lock, and opens no file.
//   - An Epoch does not change once it has been published.
//   - The Code methods define bytes that are stored and sent. What an earlier version wrote decodes as it did.
package epoch
