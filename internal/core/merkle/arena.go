package merkle

import (
	"cmp"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
)

// Arena holds the nodes that one walk or parser makes. A borrowed one frees
// them all at once, and so leaves no garbage. Any other, nil too, uses the heap.
type Arena struct {
	borrowed bool
	spares   *Spares  // to which it returns, if any
	owner    *Arena   // of its nodes, if it is a helper
	helpers  []*Arena // for other goroutines
	blocks   []*[blockNodes]Node
	used     int
	copies   map[*Node]*Node // of the roots that a walk was given
	held     []Lease
	steps    []byte // of its runs
	values   []byte // of its new leaves
}

const blockNodes, keptBlocks, keptValues = 256, 256, 256 << 10

var rooms = sync.Pool{New: func() any { return &Arena{borrowed: true} }}

// Borrow returns a room whose nodes are good until Release.
func Borrow() *Arena { return rooms.Get().(*Arena) }

// Release ends the life of every node in a borrowed room, and of their values.
func (r *Arena) Release() {
	for _, l := range r.held {
		l.End()
	}
	blocks := len(r.blocks)
	for _, helper := range r.helpers {
		for _, l := range helper.held {
			l.End()
		}
		blocks += len(helper.blocks)
	}
	if blocks > keptBlocks {
		return
	}
	r.empty()
	for _, helper := range r.helpers {
		helper.empty()
	}
	if !r.spares.keep(r) {
		rooms.Put(r)
	}
}

func (r *Arena) empty() {
	for i := 0; i < r.used; i += blockNodes {
		clear(r.blocks[i/blockNodes][:min(r.used-i, blockNodes)])
	}
	clear(r.copies)
	clear(r.held)
	r.used, r.held, r.steps, r.values = 0, r.held[:0], r.steps[:0], r.values[:0]
}

func (r *Arena) new() *Node {
	if r == nil || !r.borrowed {
		return &Node{room: r}
	}
	if r.used == len(r.blocks)*blockNodes {
		r.blocks = append(r.blocks, new([blockNodes]Node))
	}
	n := &r.blocks[uint(r.used)/blockNodes][uint(r.used)%blockNodes]
	r.used, n.room = r.used+1, cmp.Or(r.owner, r)
	return n
}

// bytes returns an empty slice with room for so many.
func (r *Arena) bytes(size int) []byte {
	if r == nil || !r.borrowed {
		return make([]byte, 0, size)
	}
	if cap(r.values)-len(r.values) < size {
		r.values = make([]byte, 0, max(size, min(2*cap(r.values), keptValues)))
	}
	start := len(r.values)
	r.values = r.values[:start+size]
	return r.values[start:start:len(r.values)]
}

// Leaf is like the function of that name.
func (r *Arena) Leaf(tag format.Tag, value []byte) *Node {
	n := r.new()
	n.kind, n.tag, n.data = kindLeaf, tag, value
	return n
}

func (r *Arena) dir(tag format.Tag, value []byte, children *Node) *Node {
	n, valueHash := r.new(), format.Sum(format.DomainTrieValue, value) // every proof of a path below needs that
	n.kind, n.tag, n.data = kindLeaf|flagDir, tag, value
	n.child = [2]*Node{children, r.Stub(&valueHash, nil, 0)}
	if children != nil {
		n.edits = children.edits
	}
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
