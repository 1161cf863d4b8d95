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
	if by == nil || p.editor != by {
		p = &page[T]{start: p.start, level: p.level, used: p.used, cells: slices.Clone(p.cells), children: p.children, editor: by}
	}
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
	rest := p.used
	for _, value := range p.cells {
		i := p.start + uint64(bits.TrailingZeros32(rest))
		if old.at(i) != value && !yield(i, value) {
			return false
		}
		rest &= rest - 1
	}
	for _, child := range p.children {
		if !child.walk(old, yield) {
			return false
		}
	}
	return true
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
