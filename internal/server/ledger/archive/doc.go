// Package archive shows any epoch or state that is retained, be it in memory, warm or cold, and proves
// what is in it. An old state is replayed from a checkpoint, or rewound through undo logs.
//
// Invariants:
//   - Every directory, vector and tally of a rewound state is checked against its header, and every cold
//     epoch that is served against the history's hashes.
//   - It never changes the tip. All that it writes is an undo log that an earlier version left out.
//   - It runs beside pruning. A read that pruning overtakes is tried again or fails, and is not taken for damage.
package archive
