package merkle

import (
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// Arena holds the nodes that one walk or parser makes. A borrowed one frees
// them all at once, and so leaves no garbage. Any other, nil too, uses the heap.
type Arena struct {
	borrowed bool
	blocks   []*[blockNodes]Node
	used     int
	copies   map[*Node]*Node // of the roots that a walk was given
	held     []Lease
	steps    []byte // of its runs
}

const blockNodes, keptBlocks = 256, 128

var rooms = sync.Pool{New: func() any { return &Arena{borrowed: true} }}

// Borrow returns a room whose nodes are good until Release.
func Borrow() *Arena { return rooms.Get().(*Arena) }

// Release ends the life of every node in a borrowed room, and of their values.
func (r *Arena) Release() {
	for _, l := range r.held {
		l.End()
	}
	if len(r.blocks) > keptBlocks {
		return
	}
	for i := 0; i < r.used; i += blockNodes {
		clear(r.blocks[i/blockNodes][:min(r.used-i, blockNodes)])
	}
	clear(r.copies)
	clear(r.held)
	r.used, r.held, r.steps = 0, r.held[:0], r.steps[:0]
	rooms.Put(r)
}

func (r *Arena) new() *Node {
	if r == nil || !r.borrowed {
		return &Node{room: r}
	}
	if r.used == len(r.blocks)*blockNodes {
		r.blocks = append(r.blocks, new([blockNodes]Node))
	}
	n := &r.blocks[uint(r.used)/blockNodes][uint(r.used)%blockNodes]
	r.used, n.room = r.used+1, r
	return n
}

// Leaf is like the function of that name.
func (r *Arena) Leaf(tag format.Tag, value []byte) *Node {
	n := r.new()
	n.kind, n.tag, n.data = kindLeaf, tag, value
	return n
}

// Stub is like the function of that name.
func (r *Arena) Stub(h *format.Hash, from Source, ref uint64) *Node {
	if isEmpty(h) {
		return nil
	}
	n := r.new()
	n.kind, n.hash, n.hashed, n.from, n.ref = kindStub, *h, true, from, ref
	return n
}

func (r *Arena) branch(left, right *Node) *Node {
	n := r.new()
	n.kind, n.child[0], n.child[1] = kindBranch, left, right
	return n
}

// adopt returns n if it is r's, and otherwise a copy that is.
func (r *Arena) adopt(n *Node) *Node {
	if n == nil || n.room == r {
		return n
	}
	own := r.new()
	*own = *n
	own.room, own.seen, own.whole = r, false, false
	return own
}

// copyOf is adopt, with the same copy each time.
func (r *Arena) copyOf(n *Node) *Node {
	own := r.copies[n]
	if own == nil {
		if r.copies == nil {
			r.copies = map[*Node]*Node{}
		}
		own = r.adopt(n)
		r.copies[n] = own
	}
	return own
}
