package locks

import (
	"cmp"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// withoutRange returns what is left of some ranges, which are in order, outside cut.
func withoutRange(ranges []format.Range, cut format.Range) (left []format.Range) {
	if cut.Start >= cut.End {
		return ranges
	}
	for _, r := range ranges {
		if r.Start < cut.Start {
			left = append(left, format.Range{Start: r.Start, End: min(r.End, cut.Start), Exclusive: r.Exclusive})
		}
		if r.End > cut.End {
			left = append(left, format.Range{Start: max(r.Start, cut.End), End: r.End, Exclusive: r.Exclusive})
		}
	}
	return left
}

// withRange returns some ranges with one more, which replaces what it overlaps.
func withRange(ranges []format.Range, added format.Range) (merged []format.Range) {
	all := append(withoutRange(ranges, added), added)
	slices.SortFunc(all, func(a, b format.Range) int { return cmp.Compare(a.Start, b.Start) })
	for _, r := range all {
		last := len(merged) - 1
		if last >= 0 && merged[last].End == r.Start && merged[last].Exclusive == r.Exclusive {
			merged[last].End = r.End
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// common returns what is held under both of two sets of ranges.
func common(as, bs []format.Range) (both []format.Range) {
	for _, a := range as {
		for _, b := range bs {
			r := format.Range{Start: max(a.Start, b.Start), End: min(a.End, b.End), Exclusive: a.Exclusive && b.Exclusive}
			if r.Start < r.End {
				both = withRange(both, r)
			}
		}
	}
	return both
}
