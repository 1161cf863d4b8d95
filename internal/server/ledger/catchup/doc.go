// Package catchup moves history between ledgers. A Giver answers requests from what it has on disk, and a
// Taker asks for what its ledger lacks. The caller carries the requests.
//
// Invariants:
//   - Only a store.Target and the grants are taken on another's word. The rest is checked against the target's head.
//   - A giver goes on past what it cannot read, and says that an answer is whole only if it is.
//   - A fetched state becomes a checkpoint as a whole, or leaves no layer behind.
package catchup
