package merkle

import "forkguard.dev/forkguard/internal/core/format"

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
