// Package tree is the nested hash trie that holds the file system, and the
// witnesses that prove parts of it.
//
// A trie maps tags to values. It branches on one bit of the tag at each level,
// and a leaf sits as high as it can, so its shape and hash depend only on what
// it holds. A directory's leaf carries the trie of its children.
//
// Tries are immutable. Servers hold whole ones. Clients hold witnesses, in
// which the parts that nobody looked at are replaced by their hashes, and run
// the same code on them.
package tree

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/format"
)

type kind uint8

const (
	kindEmpty  kind = iota // only in witnesses: in memory, the empty trie is nil
	kindStub               // a hash alone; data may tell a Loader where the rest is
	kindBranch             //
	kindPack               // a few plain leaves in one byte slice: see pack.go
	kindLeaf               // with the flags below
	flagDir    kind = 1    // the leaf carries a trie
	flagClosed kind = 2    // data is the hash of the value, not the value
)

// A Node is the root of a trie, or a leaf found in one. Nil is the empty trie.
// Nodes may be shared between goroutines once Hash has been called.
type Node struct {
	child  [2]*Node // a directory's leaf keeps its trie in child[0], and may keep its value's hash in child[1]
	data   []byte
	hash   format.Hash
	tag    format.Tag
	kind   kind
	weight uint8 // how many leaves, if they could be packed; otherwise heavy
	hashed bool
}

// Leaf returns a plain leaf.
func Leaf(tag format.Tag, value []byte) *Node {
	return &Node{kind: kindLeaf, tag: tag, data: value, weight: 1}
}

// Dir returns a leaf that carries the trie children.
func Dir(tag format.Tag, value []byte, children *Node) *Node {
	// Every proof of a path below needs the value's hash.
	closed := &Node{hash: format.Sum(format.DomainTrieValue, value), hashed: true}
	return &Node{kind: kindLeaf | flagDir, tag: tag, data: value, child: [2]*Node{children, closed}, weight: heavy}
}

// Stub stands for the trie with hash h, which a Loader can fetch by ref.
func Stub(h format.Hash, ref []byte) *Node {
	if h == (format.Hash{}) {
		return nil
	}
	return &Node{kind: kindStub, hash: h, hashed: true, data: ref, weight: heavy}
}

func (n *Node) branch(child [2]*Node) *Node {
	n.kind, n.child, n.weight = kindBranch, child, min(weigh(child[0])+weigh(child[1]), heavy)
	return n
}

// Build returns the trie of leaves, which are sorted by tag and distinct.
func Build(leaves []*Node) *Node { return new(slab).build(leaves, 0) }

func (s *slab) build(leaves []*Node, depth int) *Node {
	switch len(leaves) {
	case 0:
		return nil
	case 1:
		return leaves[0]
	}
	split, _ := slices.BinarySearchFunc(leaves, 1, func(n *Node, one int) int { return bit(&n.tag, depth) - one })
	return s.new().branch([2]*Node{s.build(leaves[:split], depth+1), s.build(leaves[split:], depth+1)})
}

const tagBits = 8 * len(format.Tag{})

func bit(t *format.Tag, depth int) int { return int(t[depth/8] >> (7 - depth%8) & 1) }

func (n *Node) isLeaf() bool { return n != nil && n.kind >= kindLeaf }

// Tag returns a leaf's tag.
func (n *Node) Tag() format.Tag { return n.tag }

// IsDir reports whether a leaf carries a trie.
func (n *Node) IsDir() bool { return n.kind&flagDir != 0 }

// Children returns the trie that a leaf carries.
func (n *Node) Children() *Node { return n.child[0] }

// WithChildren returns a directory's leaf with another trie. It does not read
// the value, so a witness need not hold those of a path's ancestors.
func (n *Node) WithChildren(children *Node) *Node {
	return &Node{kind: n.kind, tag: n.tag, data: n.data, child: [2]*Node{children, n.child[1]}, weight: heavy}
}

// valued returns what stands for a leaf's value, in all its copies.
func (n *Node) valued() *Node { return cmp.Or(n.child[1], n) }

// Hash returns the hash of the trie, which is zeros if it is empty. It also
// packs the parts that are new.
func (n *Node) Hash() format.Hash { return *n.sum(true) }

// HashSoFar is Hash without the packing, for a trie that a walk will go on
// editing: the walk could not tell which old leaves a new pack holds.
func (n *Node) HashSoFar() format.Hash { return *n.sum(false) }

var emptyHash format.Hash

func (n *Node) sum(pack bool) *format.Hash {
	if n == nil {
		return &emptyHash
	}
	if n.hashed {
		return &n.hash
	}
	if n.kind == kindBranch {
		small := pack && n.weight < heavy
		n.hash = format.SumPair(format.DomainTrieBranch, n.child[0].sum(pack && !small), n.child[1].sum(pack && !small))
		if small {
			n.pack()
		}
	} else {
		var buf [80]byte
		value := n.valueHash()
		b := append(append(buf[:0], n.tag[:]...), value[:]...)
		if n.IsDir() {
			b = append(b, n.child[0].sum(pack)[:]...)
		}
		n.hash = format.Sum(format.DomainTrieLeaf, b)
		if pack && !n.IsDir() {
			n.data = slices.Clone(n.data) // or it would keep a whole pack alive
		}
	}
	n.hashed = true
	return &n.hash
}

func (n *Node) valueHash() format.Hash {
	if n.kind&flagClosed != 0 {
		return format.Hash(n.data)
	}
	if closed := n.child[1]; closed != nil {
		return closed.hash
	}
	return format.Sum(format.DomainTrieValue, n.data)
}
