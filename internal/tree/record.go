package tree

import (
	"encoding/binary"
	"sync"
)

// A record is what a walk has looked at. Every proof fills one, and with Go's
// map that was half of a proof's cost. Nodes come with good hashes, so a plain
// open table does.
type record struct {
	table []visit // a power of two long
	used  []uint32
	nodes slab // for the packs that are opened
}

type visit struct {
	node   *Node
	inside *Node // the node itself, or what a stub or a pack turned out to hold
	whole  bool  // the value of a leaf was read, or all the values in a pack
}

const keptRecord = 1 << 14

var records = sync.Pool{New: func() any { return &record{table: make([]visit, 512), nodes: make(slab, 0, 512)} }}

func (r *record) slot(n *Node) uint32 {
	mask := uint32(len(r.table) - 1)
	i := binary.LittleEndian.Uint32(n.hash[:]) & mask
	for r.table[i].node != nil && r.table[i].node != n {
		i = (i + 1) & mask
	}
	return i
}

// get returns what is known of a hashed node, which is nothing if r is nil.
func (r *record) get(n *Node) visit {
	if r == nil {
		return visit{}
	}
	return r.table[r.slot(n)]
}

// at returns a hashed node's visit, which is good until the next call.
func (r *record) at(n *Node) *visit {
	if 2*len(r.used) >= len(r.table) {
		old, used := r.table, r.used
		r.table, r.used = make([]visit, 4*len(old)), nil
		for _, i := range used {
			*r.at(old[i].node) = old[i]
		}
	}
	i := r.slot(n)
	if r.table[i].node == nil {
		r.table[i].node, r.used = n, append(r.used, i)
	}
	return &r.table[i]
}

// Record makes w remember what it looks at from now on, for Witness.
func (w *Walk) Record() { w.seen = records.Get().(*record) }

// Release ends the recording, and the life of every node and trie that w has
// returned since, so that another walk can reuse their memory.
func (w *Walk) Release() {
	r := w.seen
	if w.seen = nil; len(r.table) > keptRecord {
		return
	}
	for _, i := range r.used {
		r.table[i] = visit{}
	}
	clear(r.nodes)
	r.used, r.nodes = r.used[:0], r.nodes[:0]
	records.Put(r)
}
