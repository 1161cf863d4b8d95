// Package cold lays old history out in blocks, so that a cluster keeps three copies of it and not one on every node.
// It knows nothing of the ledger's database, the network or the meaning of a record.
//
// A run holds some consecutive epochs, and an undo log: for each key that an epoch changed, what the key
// held before. A key's value in an old state is in the first change at or after that state. If there is none, it
// is the present value, which every node has. So no old state is stored whole, and none needs a replay.
//
// To bound the reads, eight stretches of one level are merged into one of the next, as in an LSM tree. A run
// is a stretch of level 0. The stretches that have not been merged form the Chain, which is all that a node keeps.
//
// Invariants:
//
//   - A chain has no gaps. Each stretch begins where the one before it ends.
//   - Each change is in one table. A Link's Net table has the first change of each key in its stretch, which
//     is all that an earlier state needs. The others, and those of a key that came and went, are in the Inner table of
//     the stretch whose merge found that out.
//   - So a state needs the Inner tables of the stretches that hold it, and the Net tables from its link on.
//   - Blocks never change, and each has random salt. Only nodes know their names.
package cold
