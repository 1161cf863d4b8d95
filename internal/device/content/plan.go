package content

import (
	"context"
)

// A step is a stretch of a new version: a part of the old one, of any level, or a hole, or bytes that are to be stored.
type step struct {
	placed
	isFresh   bool // then only its start and Size are set
	wasSliced bool // some of a fresh one is, only because of a quota
}

func freshStep(start, end uint64) step {
	return step{placed: placed{part{Ref: Ref{Size: end - start, Levels: 1}}, start}, isFresh: true}
}

func freshBytes(steps []step) (n uint64) {
	for i := range steps {
		if steps[i].isFresh {
			n += steps[i].Size
		}
	}
	return n
}

// appendStep joins fresh stretches that touch, and drops empty ones.
func appendStep(steps []step, s step) []step {
	if last := len(steps) - 1; s.isFresh && last >= 0 && steps[last].isFresh {
		steps[last].Size += s.Size
		steps[last].wasSliced = steps[last].wasSliced || s.wasSliced
		return steps
	}
	if s.Size == 0 {
		return steps
	}
	return append(steps, s)
}

// These bound the parts that a planner goes through if it opens every index. A few indexes that repeat
// one child can make trillions of tiny ones, where honest parts have over 16 KB on average.
const (
	spareParts    = 1 << 14
	leastMeanPart = 8 << 10
	maxParts      = 1 << 25
)

// A planner works out the steps of an edit. It opens only the indexes that have an edge of the edit
// below them, unless it must find all slices.
type planner struct {
	*Edit
	from        Source
	minHole     uint64
	wholeLeaves bool

	steps  []step
	opened uint64 // children of indexes
}

// planEdit takes an edit whose Kept is within both versions.
func planEdit(ctx context.Context, old *Reader, e *Edit, b Base, known *weights) ([]step, error) {
	p := &planner{Edit: e, from: old.from, minHole: maxLeaf, wholeLeaves: b.WholeLeaves && b.Segments}
	if b.Segments {
		p.minHole = minHole
	}
	if e.Kept > 0 {
		if err := p.addOld(ctx, placed{part: part{Ref: old.root}}, true); err != nil {
			return nil, err
		}
	}
	p.addUnwritten(placed{holeOf(uint64(e.Size - e.Kept)), uint64(e.Kept)}, uint64(e.Size))
	if b.IsCounted && b.Segments {
		p.opened = 0
		return scale{p, known}.fit(ctx, tidy(p.steps))
	}
	return tidy(p.steps), nil
}

// addOld adds what becomes of a part of the old version that begins before Kept.
func (p *planner) addOld(ctx context.Context, old placed, isRoot bool) error {
	kept := uint64(p.Kept)
	end := min(old.end(), kept)
	written := p.within(old.start, end)
	isReplaced := len(written) == 1 && uint64(written[0].Start) <= old.start && uint64(written[0].End) >= end
	isExtended := old.end() == kept && p.Size > p.Kept
	isIntact := len(written) == 0 && old.end() <= kept && !isExtended
	isShortLeaf := old.form == plain && old.Levels == 1 && old.Size < minLeaf
	wouldBeSliced := old.form == sliced || old.form == segmented && (len(written) > 0 || old.end() > kept)
	switch {
	case isReplaced, p.wholeLeaves && wouldBeSliced, isShortLeaf && isExtended: // Appends would otherwise leave crumbs.
		p.add(freshStep(old.start, end))
	case old.Levels == 1:
		p.addUnwritten(old, end)
	case isIntact && !isRoot && p.wholeLeaves:
		return p.addUnlessSliced(ctx, old)
	case isIntact && !isRoot:
		p.add(step{placed: old})
	default:
		return p.addChildren(ctx, old)
	}
	return nil
}

// addUnlessSliced keeps an index that the edit does not touch, if no slice lies below it.
func (p *planner) addUnlessSliced(ctx context.Context, index placed) error {
	before := p.steps
	p.steps = nil
	err := p.addChildren(ctx, index)
	below := p.steps
	if freshBytes(below) == 0 {
		below = []step{{placed: index}}
	}
	p.steps = before
	for _, s := range below {
		p.add(s)
	}
	return err
}

// open returns the children of an index. isSearch says that the caller may be going through all of the file.
func (p *planner) open(ctx context.Context, index placed, isSearch bool) ([]placed, error) {
	children, err := index.children(ctx, p.from)
	p.opened += uint64(len(children))
	if len(children) > maxChildren || isSearch && p.opened > min(spareParts+index.start/leastMeanPart, maxParts) {
		err = garbled("a file of too many blocks")
	}
	return children, err
}

func (p *planner) addChildren(ctx context.Context, index placed) error {
	children, err := p.open(ctx, index, p.wholeLeaves)
	for i := 0; err == nil && i < len(children) && children[i].start < uint64(p.Kept); i++ {
		if err = ctx.Err(); err == nil {
			err = p.addOld(ctx, children[i], false)
		}
	}
	return err
}

// addUnwritten adds a leaf or a hole as far as end. What cannot be kept of it is fresh.
func (p *planner) addUnwritten(old placed, end uint64) {
	done := old.start
	keep := func(from, to uint64) {
		from, to = old.cutAtOrAbove(from), old.cutAtOrBelow(to)
		if from < to && (old.form != hole || to-from >= p.minHole) {
			p.add(freshStep(done, from))
			p.add(step{placed: old.between(from, to)})
			done = to
		}
	}
	from := old.start
	for _, written := range p.within(old.start, end) {
		keep(from, uint64(written.Start))
		from = uint64(written.End)
	}
	keep(from, end)
	p.add(freshStep(done, end))
}

func (p *planner) add(s step) { p.steps = appendStep(p.steps, s) }
