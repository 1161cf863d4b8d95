package content

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// A quota counts a file's size, so nodes then take no file whose blocks are much larger: see format.MaxOverhead.
// An edit slices leaves for as long as what it leaves unused stays within that. Beyond it, the most wasteful
// are stored anew, as short leaves. A later edit of one of those replaces all of it, and so wastes nothing.

// shortLeaf is the size of those.
const shortLeaf = 4 * segmentSize

// These are the most that indexes take: for a part, for the keys of a slice, and for an index beside its parts.
const partCost, keysCost, indexCost = 100, 14*32 + 16, 64 + partCost

// A weight is about the bytes that are stored for some parts, and never less. It is a float, since a hostile tree could overflow a sum.
type weight struct {
	bytes     float64
	hasSlices bool
}

// weights remembers those of indexes, so that an edit need not read the ones that it keeps.
type weights struct {
	mu           sync.Mutex
	newer, older map[Ref]weight
}

// maxWeights allows for files of about 500 GB.
const maxWeights = 1 << 13

func (ws *weights) get(index Ref) (w weight, isKnown bool) {
	ws.mu.Lock()
	if w, isKnown = ws.newer[index]; isKnown {
		ws.mu.Unlock()
		return w, true
	}
	w, isKnown = ws.older[index]
	ws.mu.Unlock()
	if isKnown {
		ws.add(index, w)
	}
	return w, isKnown
}

func (ws *weights) add(index Ref, w weight) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.newer == nil || len(ws.newer) >= maxWeights {
		ws.older, ws.newer = ws.newer, map[Ref]weight{}
	}
	ws.newer[index] = w
}

func segmentedWeight(size uint64) float64 {
	data := int(size) + int(segmentsIn(size))*secret.BlockOverhead
	return float64(format.TableSize(data) + data)
}

// freshWeight holds for short leaves too.
func freshWeight(size uint64) float64 { return float64(size + size/200 + 4*partCost) }

// A scale weighs the steps of one edit.
type scale struct {
	*planner
	known *weights
}

func (c scale) weigh(ctx context.Context, steps []step) (total weight, err error) {
	counted := map[leafUse]bool{}
	for i := range steps {
		s := &steps[i]
		total.bytes += partCost
		switch {
		case s.isFresh:
			total.bytes += freshWeight(s.Size)
		case s.Levels > 1:
			below, err := c.weighIndex(ctx, s.placed)
			if err != nil {
				return total, err
			}
			total.bytes += below.bytes + indexCost // The steps before it may get an index of their own.
			total.hasSlices = total.hasSlices || below.hasSlices
		case s.form == plain:
			total.bytes += float64(s.Size + secret.BlockOverhead)
		case s.form == segmented:
			total.bytes += segmentedWeight(s.Size)
		case s.form == sliced:
			if total.bytes += keysCost; !counted[s.leafUse()] {
				total.bytes += segmentedWeight(s.leafSize)
			}
			counted[s.leafUse()], total.hasSlices = true, true
		}
	}
	total.bytes += float64(len(steps)/fanout+1) * indexCost
	return total, nil
}

func (c scale) weighIndex(ctx context.Context, index placed) (weight, error) {
	w, isKnown := c.known.get(index.Ref)
	if isKnown {
		return w, nil
	}
	children, err := c.stepsBelow(ctx, index)
	if err == nil {
		w, err = c.weigh(ctx, children)
	}
	if err == nil {
		c.known.add(index.Ref, w)
	}
	return w, err
}

func (c scale) stepsBelow(ctx context.Context, index placed) ([]step, error) {
	children, err := c.open(ctx, index, true)
	steps := make([]step, len(children))
	for i := range children {
		steps[i].placed = children[i]
	}
	return steps, cmp.Or(err, ctx.Err())
}

// fit returns steps whose blocks the nodes will take under a quota, if slices are all that stood in the way.
func (c scale) fit(ctx context.Context, steps []step) ([]step, error) {
	total, err := c.weigh(ctx, steps)
	excess := total.bytes + 2*indexCost - float64(c.Size) - float64(format.MaxOverhead(uint64(c.Size)))
	if err != nil || excess <= 0 {
		return steps, err
	}
	c.opened = 0
	if steps, err = c.lighten(ctx, steps, &excess); err != nil {
		return nil, err
	}
	var joined, cut []step
	for _, s := range steps {
		joined = appendStep(joined, s)
	}
	for _, s := range joined {
		for s.wasSliced && s.Size > shortLeaf && s.Size <= 2*maxLeaf { // A longer stretch is no small edit's.
			cut = append(cut, freshStep(s.start, s.start+shortLeaf))
			s.start, s.Size = s.start+shortLeaf, s.Size-shortLeaf
		}
		cut = append(cut, s)
	}
	return cut, nil
}

// lighten makes slices fresh until there is no excess: first those among the steps, and then those below them.
func (c scale) lighten(ctx context.Context, steps []step, excess *float64) (lighter []step, err error) {
	unslice(steps, excess)
	for _, s := range steps {
		below := []step{s}
		if *excess > 0 && s.Levels > 1 {
			w, err := c.weighIndex(ctx, s.placed)
			if err == nil && w.hasSlices {
				if below, err = c.stepsBelow(ctx, s.placed); err == nil {
					below, err = c.lighten(ctx, below, excess)
				}
			}
			if err != nil {
				return nil, err
			}
		}
		lighter = append(lighter, below...)
	}
	return lighter, nil
}

// unslice begins with the leaves that free the most for each byte that is stored anew.
func unslice(steps []step, excess *float64) {
	type leaf struct {
		slices      []int
		used, freed float64
	}
	leaves := map[leafUse]*leaf{}
	for i := range steps {
		if s := &steps[i]; s.form == sliced {
			l := cmp.Or(leaves[s.leafUse()], &leaf{freed: segmentedWeight(s.leafSize)})
			l.slices, l.used, l.freed = append(l.slices, i), l.used+float64(s.Size), l.freed+keysCost-freshWeight(s.Size)
			leaves[s.leafUse()] = l
		}
	}
	byGain := func(a, b *leaf) int {
		return cmp.Or(cmp.Compare(b.freed/b.used, a.freed/a.used), a.slices[0]-b.slices[0])
	}
	for _, l := range slices.SortedFunc(maps.Values(leaves), byGain) {
		if *excess <= 0 || l.freed <= 0 {
			return
		}
		*excess -= l.freed
		for _, i := range l.slices {
			steps[i] = freshStep(steps[i].start, steps[i].end())
			steps[i].wasSliced = true
		}
	}
}
