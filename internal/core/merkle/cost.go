package merkle

// A walk meters what it does, in a unit that is close to one byte of a witness.
// The cost depends only on the tries and on the calls made, never on how a trie
// is held, so a node and a client that replays it count the same. A part that is
// passed twice costs twice. So the cost bounds the walk's time and memory, and
// is never less than the size of its witness.
const (
	branchCost = 34 // a branch, and the stub beside the way
	leafCost   = 85 // a leaf without its value, and the stub of a directory's trie
)

// Cost returns what w has cost so far. Alike and Compare are not metered exactly.
func (w *Walk) Cost() int { return w.cost }

// Charge adds work that the caller has done on the walk's behalf.
func (w *Walk) Charge(cost int) { w.cost += cost }
