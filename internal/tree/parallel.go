package tree

import (
	"sync"
	"sync/atomic"
)

// HashOn does most of the work of Hash ahead of it, if there are several cores.
// No new node may be reachable by two ways.
func HashOn(cores int, roots ...*Node) {
	if cores < 2 {
		return
	}
	var (
		parts   = newParts(roots, 8*cores)
		next    atomic.Int64
		workers sync.WaitGroup
	)
	work := func() {
		for i := next.Add(1) - 1; i < int64(len(parts)); i = next.Add(1) - 1 {
			parts[i].Hash()
		}
	}
	for range min(cores, len(parts)) - 1 {
		workers.Go(work)
	}
	work()
	workers.Wait()
}

// newParts goes down, level by level, to about so many tries that lack a hash.
// It stays above the nodes that are packed together.
func newParts(roots []*Node, want int) (parts []*Node) {
	queue := append(make([]*Node, 0, 4*want), roots...)
	for ; len(queue) > 0; queue = queue[1:] {
		switch n := queue[0]; {
		case n == nil || n.hashed:
		case len(parts)+len(queue) >= 2*want || n.weight < heavy:
			parts = append(parts, n)
		case n.kind == kindBranch:
			queue = append(queue, n.child[0], n.child[1])
		case n.IsDir():
			queue = append(queue, n.child[0])
		}
	}
	return parts
}
