package merkle

import (
	"cmp"

	"forkguard.dev/forkguard/internal/core/format"
)

// maxSurveyed bounds the nodes that WholeDirs looks at.
const maxSurveyed = 1 << 16

// WholeDirs returns the hashes of the largest subtrees of a cached directory that are there
// with all their entries, in any version that it keeps. It returns at most limit.
func WholeDirs(top *Node, limit int) []format.Hash {
	var s survey
	s.visitDir(top)
	return s.whole[:min(len(s.whole), limit)]
}

type survey struct {
	whole   []format.Hash
	visited int
}

// visitDir and visit report whether the present version of a trie is there with all below it.
func (s *survey) visitDir(trie *Node) bool {
	kept, before := trie.older(), len(s.whole)
	if kept == nil || !s.visit(kept) {
		return trie == nil
	}
	s.whole = append(s.whole[:before], kept.Hash())
	return kept == trie
}

func (s *survey) visit(n *Node) bool {
	s.visited++
	switch {
	case s.visited > maxSurveyed:
		return false
	case n == nil:
		return true
	case n.kind == kindStub:
		s.visit(n.older())
		return false
	case n.kind == kindBranch:
		left := s.visit(n.child[0])
		return s.visit(n.child[1]) && left
	}
	return s.visitDir(n.child[0]) && n.kind&flagClosed == 0
}

// Dump encodes a cached trie, with older versions in the place of the stubs that keep them, in about so many
// bytes. So it is of no state that ever was, and what Load makes of it is good only as what Graft knows.
func Dump(n *Node, budget int) []byte {
	n = flatten(n, &budget)
	root := n.Hash()
	return n.appendSeen(root[:])
}

// flatten returns a copy that has a true trie's shape, and counts as seen.
func flatten(n *Node, budget *int) *Node {
	if kept := n.older(); kept != nil {
		n = kept
	}
	if n == nil || n.kind == kindStub {
		return n
	}
	if *budget <= 0 {
		return Stub(n.Hash(), nil, 0)
	}
	*budget -= branchCost + len(n.data)
	flat := &Node{kind: n.kind, tag: n.tag, data: n.data, seen: true, whole: n.kind&flagClosed == 0}
	flat.child[0] = flatten(n.child[0], budget)
	if n.IsLeaf() {
		return flat
	}
	flat.child[1] = flatten(n.child[1], budget)
	if flat.isNeedless() {
		return cmp.Or(flat.child[0], flat.child[1])
	}
	return flat
}

// Load decodes a Dump, or returns nil. It computes every hash anew, and adds the memory taken to size.
func Load(dump []byte, size *int) *Node {
	if len(dump) <= len(format.Hash{}) {
		return nil
	}
	p := NewParser()
	defer p.Release()
	n, err := p.Parse(dump[len(format.Hash{}):], format.Hash(dump))
	if err != nil {
		return nil
	}
	return Graft(n, nil, size)
}
