// Package merkle is the nested hash trie that holds the file system, and the
// witnesses that prove parts of it.
//
// A trie maps tags to values. It branches on one bit of the tag at each level,
// and a leaf sits as high as it can, so its shape and hash depend only on what
// it holds. A directory's leaf carries the trie of its children.
//
// Tries are immutable, and any part of one may be a stub: its hash alone. A
// client holds a witness, whose stubs stay shut. A server starts from one stub
// that a Source opens, level by level. Both run the same code on them.
package merkle

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

type kind uint8

const (
	kindEmpty     kind = 0 // only in witnesses: in memory, the empty trie is nil
	kindStub      kind = 1
	kindBranch    kind = 2
	kindEditedRun kind = 3 // only in a recording walk: see run
	kindLeaf      kind = 4 // with the flags below
	flagDir       kind = 1 // the leaf carries a trie
	flagClosed    kind = 2 // data is the hash of the value, not the value
)

// A Node is the root of a trie, or a leaf found in one. Nil is the empty trie.
// Nodes may be shared between goroutines once Hash has been called.
type Node struct {
	child  [2]*Node // a directory's leaf keeps its trie in child[0], and may keep its value's hash in child[1]
	kind   kind
	hashed bool

	seen  bool // by the walk that has the room. No other walk may change the node
	whole bool // and the value was read, or the run was followed
	run   run
	fate  fate
	edits uint8 // how many have passed through a new node, up to 255
	room  *Arena

	from Source // what can open a stub,
	ref  uint64 // and where it looks

	hash format.Hash
	tag  format.Tag
	data []byte
}

// Leaf returns a plain leaf.
func Leaf(tag format.Tag, value []byte) *Node { return (*Arena)(nil).Leaf(tag, value) }

// Dir returns a leaf that carries the trie children.
func Dir(tag format.Tag, value []byte, children *Node) *Node {
	return (*Arena)(nil).dir(tag, value, children)
}

// Stub stands for the trie with hash h. If from is not nil, it can open it.
func Stub(h format.Hash, from Source, ref uint64) *Node { return (*Arena)(nil).Stub(&h, from, ref) }

// Build returns the part of a trie, at a depth, that holds some leaves, which
// are sorted by tag and distinct.
func (r *Arena) Build(leaves []*Node, depth int) *Node {
	switch len(leaves) {
	case 0:
		return nil
	case 1:
		return leaves[0]
	}
	split, _ := slices.BinarySearchFunc(leaves, 1, func(n *Node, one int) int { return bit(&n.tag, depth) - one })
	return r.branch(r.Build(leaves[:split], depth+1), r.Build(leaves[split:], depth+1))
}

const tagBits = 8 * len(format.Tag{})

func bit(t *format.Tag, depth int) int { return int(t[uint(depth)/8] >> (7 - uint(depth)%8) & 1) }

// IsLeaf reports whether n is a leaf, of either kind.
func (n *Node) IsLeaf() bool { return n != nil && n.kind >= kindLeaf }

// Tag returns a leaf's tag.
func (n *Node) Tag() format.Tag { return n.tag }

// IsDir reports whether a leaf carries a trie.
func (n *Node) IsDir() bool { return n.kind&flagDir != 0 }

// Children returns the trie that a leaf carries.
func (n *Node) Children() *Node { return n.child[0] }

// valued returns what stands for a leaf's value, in all its copies.
func (n *Node) valued() *Node { return cmp.Or(n.child[1], n) }

// Hash returns the hash of the trie, which is zeros if it is empty.
func (n *Node) Hash() format.Hash { return *n.sum() }

var emptyHash format.Hash

// isEmpty nearly always knows by the first byte, which saves a call.
func isEmpty(h *format.Hash) bool { return h[0] == 0 && *h == emptyHash }

func (n *Node) sum() *format.Hash {
	switch {
	case n == nil:
		return &emptyHash
	case n.hashed:
		return &n.hash
	case n.kind == kindBranch:
		n.hash = format.SumPair(format.DomainTrieBranch, n.child[0].sum(), n.child[1].sum())
	case n.kind == kindEditedRun:
		n.climb(nil)
	default:
		var buf [80]byte
		value := n.ValueHash()
		b := append(append(buf[:0], n.tag[:]...), value[:]...)
		if n.IsDir() {
			b = append(b, n.child[0].sum()[:]...)
		}
		n.hash = format.Sum(format.DomainTrieLeaf, b)
	}
	n.hashed = true
	return &n.hash
}

// ValueHash returns the hash of a leaf's value.
func (n *Node) ValueHash() format.Hash {
	if n.kind&flagClosed != 0 {
		return format.Hash(n.data)
	}
	if closed := n.child[1]; closed != nil {
		return closed.hash
	}
	return format.Sum(format.DomainTrieValue, n.data)
}
