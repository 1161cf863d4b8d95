package format

import (
	"crypto/sha256"
	"encoding/binary"
	"iter"
	"math/bits"
	"slices"
	"sync"
)

// The vector, the seen sizes and the pins are sparse arrays, of which an epoch changes a few cells. Each is kept as a
// radix tree of immutable pages, so a change copies and hashes only the pages on its way. A page holds no zero, and a
// branch has at least two children. So the tree's shape, and its hash, depend on nothing but the cells.

const (
	cellBits   = 5
	branchBits = 3
)

type cell interface{ uint32 | uint64 | Hash }

// A page is a tree. That of no cells is nil.
type page[T cell] struct {
	start    uint64 // the first index that it covers
	level    uint8  // 0 if it has cells, and not children
	used     uint32 // a bit for each of cells
	cells    []T
	children [1 << branchBits]*page[T]

	editor *editor // that made it, and may change it until it is shared
	hashed sync.Once
	sum    Hash
	count  int // of its cells, once it is hashed
}

// An editor lets a run of changes copy each page only once. With nil, each change copies.
type editor struct{ _ byte }

// A Run is one of changes to a vector and to seen sizes, which copies each page only once. Until
// its last change, a copy of either is no snapshot, and must not be hashed. The zero value is ready.
type Run struct{ by *editor }

func (r *Run) editor() *editor {
	if r.by == nil {
		r.by = new(editor)
	}
	return r.by
}

// Count raises a counter by one.
func (r *Run) Count(v *Vector, s Slot) { v.tree = v.tree.set(r.editor(), uint64(s), v.At(s)+1) }

// See sets a device's seen size.
func (r *Run) See(s *Seen, d DeviceID, size uint64) { s.tree = s.tree.set(r.editor(), uint64(d), size) }

// span returns how many low bits of an index vary within a page of a level.
func span(level uint8) uint8 { return cellBits + branchBits*level }

func (p *page[T]) covers(i uint64) bool { return (i^p.start)>>span(p.level) == 0 }

func (p *page[T]) child(i uint64) **page[T] {
	return &p.children[i>>span(p.level-1)%uint64(len(p.children))]
}

// leaf returns the page of cells that covers an index, or nil.
func (p *page[T]) leaf(i uint64) *page[T] {
	for p != nil && p.level > 0 {
		p = *p.child(i)
	}
	if p == nil || !p.covers(i) {
		return nil
	}
	return p
}

// place returns an index's bit in used, and where its cell is or would be.
func (p *page[T]) place(i uint64) (bit uint32, at int) {
	bit = 1 << (i - p.start)
	return bit, bits.OnesCount32(p.used & (bit - 1))
}

func (p *page[T]) at(i uint64) (value T) {
	if p = p.leaf(i); p != nil {
		if bit, at := p.place(i); p.used&bit != 0 {
			return p.cells[at]
		}
	}
	return value
}

// editable returns p if the editor may change it, and otherwise a copy that it may.
func (p *page[T]) editable(by *editor) *page[T] {
	if by != nil && p.editor == by {
		return p
	}
	return &page[T]{start: p.start, level: p.level, used: p.used, cells: slices.Clone(p.cells), children: p.children, editor: by}
}

// set returns the tree with one cell changed.
func (p *page[T]) set(by *editor, i uint64, value T) *page[T] {
	var zero T
	if p == nil || !p.covers(i) {
		if value == zero {
			return p
		}
		start := i >> cellBits << cellBits
		return p.beside(by, &page[T]{start: start, used: 1 << (i - start), cells: []T{value}, editor: by})
	}
	p = p.editable(by)
	if p.level > 0 {
		child := p.child(i)
		if *child = (*child).set(by, i, value); *child == nil {
			return p.collapsed()
		}
		return p
	}
	switch bit, at := p.place(i); {
	case value != zero && p.used&bit != 0:
		p.cells[at] = value
	case value != zero:
		p.cells = slices.Insert(p.cells, at, value)
		p.used |= bit
	case p.used == bit:
		return nil
	case p.used&bit != 0:
		p.cells = slices.Delete(p.cells, at, at+1)
		p.used &^= bit
	}
	return p
}

// beside returns the lowest branch over p, which may be nil, and a page that it does not cover.
func (p *page[T]) beside(by *editor, other *page[T]) *page[T] {
	if p == nil {
		return other
	}
	level := uint8(bits.Len64(p.start^other.start)-cellBits+branchBits-1) / branchBits
	branch := &page[T]{start: p.start >> span(level) << span(level), level: level, editor: by}
	*branch.child(p.start) = p
	*branch.child(other.start) = other
	return branch
}

// collapsed returns a branch, or its child if it has only one.
func (p *page[T]) collapsed() (only *page[T]) {
	for _, child := range p.children {
		if child != nil && only != nil {
			return p
		}
		if child != nil {
			only = child
		}
	}
	return only
}

// since yields, in order, the cells that differ from those of another tree. It skips the pages that both share.
func (p *page[T]) since(old *page[T]) iter.Seq2[uint64, T] {
	return func(yield func(uint64, T) bool) { p.walk(old, yield) }
}

func (p *page[T]) walk(old *page[T], yield func(uint64, T) bool) bool {
	if p == nil {
		return true
	}
	for old != nil && old.level > p.level {
		old = *old.child(p.start)
	}
	if old == p {
		return true
	}
	if p.level == 0 {
		return p.walkCells(old.leaf(p.start), yield)
	}
	for _, child := range p.children {
		if !child.walk(old, yield) {
			return false
		}
	}
	return true
}

// walkCells is walk for two pages of cells that have the same start. The old one may be nil.
func (p *page[T]) walkCells(old *page[T], yield func(uint64, T) bool) bool {
	var before [1 << cellBits]T
	old.spread(&before)
	rest := p.used
	for _, value := range p.cells {
		offset := bits.TrailingZeros32(rest)
		if before[offset] != value && !yield(p.start+uint64(offset), value) {
			return false
		}
		rest &= rest - 1
	}
	return true
}

// spread puts each cell of a page, which may be nil, at its offset.
func (p *page[T]) spread(all *[1 << cellBits]T) {
	if p == nil {
		return
	}
	rest := p.used
	for _, value := range p.cells {
		all[bits.TrailingZeros32(rest)] = value
		rest &= rest - 1
	}
}

// A sweep changes cells in rising order, and goes down the tree only once for each page. It sets none to zero.
type sweep[T cell] struct {
	tree   *page[T]
	by     *editor
	isOpen bool
	start  uint64
	cells  [1 << cellBits]T // of the page that is open
}

func newSweep[T cell](tree *page[T]) sweep[T] { return sweep[T]{tree: tree, by: new(editor)} }

// cell returns the one at an index, to be changed before the next call.
func (s *sweep[T]) cell(i uint64) *T {
	if start := i >> cellBits << cellBits; !s.isOpen || start != s.start {
		s.open(start)
	}
	return &s.cells[i%uint64(len(s.cells))]
}

func (s *sweep[T]) open(start uint64) {
	s.finish()
	s.isOpen = true
	s.start = start
	clear(s.cells[:])
	s.tree.leaf(start).spread(&s.cells)
}

// finish returns the tree with all the changes so far.
func (s *sweep[T]) finish() *page[T] {
	if !s.isOpen {
		return s.tree
	}
	s.isOpen = false
	var zero T
	leaf, count := &page[T]{start: s.start}, 0
	for offset, value := range s.cells {
		if value != zero {
			leaf.used |= 1 << offset
			s.cells[count] = value
			count++
		}
	}
	leaf.cells = slices.Clone(s.cells[:count])
	s.tree = s.tree.withLeaf(s.by, leaf)
	return s.tree
}

// withLeaf returns the tree with a page of cells added or replaced.
func (p *page[T]) withLeaf(by *editor, leaf *page[T]) *page[T] {
	if p == nil || !p.covers(leaf.start) {
		return p.beside(by, leaf)
	}
	if p.level == 0 {
		return leaf
	}
	p = p.editable(by)
	child := p.child(leaf.start)
	*child = (*child).withLeaf(by, leaf)
	return p
}

// hash is zeros for a tree of no cells.
func (p *page[T]) hash() Hash {
	if p == nil {
		return Hash{}
	}
	p.hashed.Do(func() {
		var room [16 + len(Hash{})<<cellBits]byte
		data := binary.LittleEndian.AppendUint64(append(room[:0], byte(DomainPage), p.level), p.start)
		data = binary.LittleEndian.AppendUint32(data, p.used)
		p.count = len(p.cells)
		for i := range p.cells {
			switch value := any(&p.cells[i]).(type) {
			case *uint32:
				data = binary.LittleEndian.AppendUint32(data, *value)
			case *uint64:
				data = binary.AppendUvarint(data, *value)
			case *Hash:
				data = append(data, value[:]...)
			}
		}
		for _, child := range p.children {
			if child != nil {
				sum := child.hash()
				data = append(data, sum[:]...)
				p.count += child.count
			}
		}
		p.sum = sha256.Sum256(data)
	})
	return p.sum
}

// len counts the cells. They are counted as they are hashed, so that only new pages cost anything.
func (p *page[T]) len() int {
	if p == nil {
		return 0
	}
	p.hash()
	return p.count
}
