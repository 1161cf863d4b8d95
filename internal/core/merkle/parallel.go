package merkle

// Async starts a check that can run while its caller goes on, and returns
// what waits for the outcome. With nil, checks run when they are waited for.
type Async func(check func() bool) (wait func() bool)

const (
	// Hashing is shared among this many, of which the caller is one.
	hashers = 4
	// Subtrees are uneven, so each hasher gets many.
	subtreesPerHasher = 8
)

// Hash has a trie hashed on several cores, all but its top. That pays from about a thousand new nodes.
func (start Async) Hash(root *Node) {
	if start == nil {
		return
	}
	subtrees := unhashedSubtrees(root, hashers*subtreesPerHasher)
	hashFrom := func(first int) bool {
		for i := first; i < len(subtrees); i += hashers {
			subtrees[i].sum()
		}
		return true
	}
	for first := 1; first < min(hashers, len(subtrees)); first++ {
		wait := start(func() bool { return hashFrom(first) })
		defer wait()
	}
	hashFrom(0)
}

// unhashedSubtrees returns about count of them, of which none holds another, or none if the trie has too few.
func unhashedSubtrees(root *Node, count int) []*Node {
	subtrees := make([]*Node, 0, 4*count)
	add := func(n *Node) {
		if n != nil && !n.hashed {
			subtrees = append(subtrees, n)
		}
	}
	add(root)
	for len(subtrees) > 0 && len(subtrees) < count {
		top := subtrees[0]
		subtrees = subtrees[1:]
		add(top.child[0])
		add(top.child[1])
	}
	return subtrees
}
