package format

import (
	"math/bits"
	"slices"

	"forkguard.dev/forkguard/internal/core/codec"
)

// PinPages are some of the pages of a tree of pins. They prove to whoever has its hash what is pinned at some sizes, or that nothing is.
type PinPages []PinPage

// A PinPage is all that the hash of one page covers.
type PinPage struct {
	Level  uint8
	Start  uint64
	Used   uint32
	Hashes []Hash // its cells, or those of its children
}

// maxPinPages is enough for twenty sizes in the deepest tree.
const maxPinPages = 4096

func (p *PinPages) Code(c *codec.Coder) { codec.List(c, (*[]PinPage)(p), maxPinPages) }

func (p *PinPage) Code(c *codec.Coder) {
	codec.Uint(c, &p.Level)
	codec.Uint(c, &p.Start)
	codec.Uint(c, &p.Used)
	codec.List(c, &p.Hashes, 1<<cellBits)
}

// flat returns a page with the same hash and range. A page hashes its children as it would cells.
func (p *PinPage) flat() *page[Hash] {
	return &page[Hash]{level: p.Level, start: p.Start, used: p.Used, cells: p.Hashes}
}

// Pages returns those on the way to each size, and their siblings: a branch's hash does not say which range each child covers.
func (p Pins) Pages(sizes ...uint64) (pages PinPages) {
	var add func(*page[Hash])
	add = func(at *page[Hash]) {
		flat := PinPage{at.level, at.start, at.used, at.cells}
		for _, child := range at.children {
			if child == nil {
				continue
			}
			flat.Hashes = append(flat.Hashes, child.hash())
			if slices.ContainsFunc(sizes, at.covers) {
				add(child)
			}
		}
		pages = append(pages, flat)
	}
	if p.tree != nil {
		add(p.tree)
	}
	return pages
}

// Root returns that of the head which the tree with a hash pins at a size, or zeros if it pins none.
// isShown is false if the pages prove neither.
func (p PinPages) Root(tree Hash, size uint64) (root Hash, isShown bool) {
	byHash := make(map[Hash]*page[Hash], len(p))
	for i := range p {
		flat := p[i].flat()
		byHash[flat.hash()] = flat
	}
	for candidates := []Hash{tree}; len(candidates) > 0; {
		switch at := byHash[candidates[0]]; {
		case at == nil:
			return Hash{}, false
		case !at.covers(size):
			candidates = candidates[1:]
		case at.level > 0:
			candidates = at.cells
		case bits.OnesCount32(at.used) != len(at.cells):
			return Hash{}, false
		default:
			return at.at(size), true
		}
	}
	return Hash{}, true
}
