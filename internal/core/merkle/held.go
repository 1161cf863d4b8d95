package merkle

import "forkguard.dev/forkguard/internal/core/format"

// maxSurveyed bounds the nodes that WholeDirs looks at.
const maxSurveyed = 1 << 15

// WholeDirs returns the hashes of the directories at or below a cached trie that can be listed
// to their end, in any version that it keeps. It returns at most limit, the shallowest first.
func WholeDirs(top *Node, limit int) (hashes []format.Hash) {
	s := survey{dirs: []*Node{top}}
	for ; len(s.dirs) > 0 && len(hashes) < limit; s.dirs = s.dirs[1:] {
		dir := s.dirs[0].older()
		if dir != nil && s.visit(dir) {
			hashes = append(hashes, dir.Hash())
		}
	}
	return hashes
}

type survey struct {
	dirs    []*Node
	visited int
}

// visit queues the subdirectories in a trie, and reports whether it has all its entries.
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
	if n.IsDir() {
		s.dirs = append(s.dirs, n.child[0])
	}
	return n.kind&flagClosed == 0
}
