package format

import (
	"fmt"
	"slices"
)

// Each side of a fork can change the root keys. Their charters then have rival lines of sets, with a common start.

// sharedRoots counts the first sets that two charters have in common.
func (h *Charter) sharedRoots(other *Charter) (shared int) {
	for shared < min(len(h.Roots), len(other.Roots)) && h.RootsHash(shared+1) == other.RootsHash(shared+1) {
		shared++
	}
	return shared
}

// Rivals reports whether two charters have the same first root keys, and each has a change of them that the other lacks.
func (h *Charter) Rivals(other *Charter) bool {
	return h.sharedRoots(other) > 0 && !h.SharesRoots(other) && slices.Equal(h.Roots[0].Signatures, other.Roots[0].Signatures)
}

// hasDropped reports whether a key was a root key, and is none now.
func (h *Charter) hasDropped(k RootKey) bool {
	return !h.CurrentRoots().Has(k.Key) && slices.ContainsFunc(h.Roots, func(r RootSet) bool { return r.Has(k.Key) })
}

// hasSigned reports whether enough of a set's keys are among some signatures, good or not.
func (r *RootSet) hasSigned(signatures []RootSignature) bool {
	return approval{sets: []RootSet{*r}, signatures: &signatures}.isMet()
}

// BranchesFrom reports whether the charter is in order, and rests on a change of root keys which a believed one lacks,
// and which the believed one's present keys have signed. No set from there on may hold a key that the believed one has dropped.
func (h *Charter) BranchesFrom(fs Hash, believed *Charter) bool {
	shared := h.sharedRoots(believed)
	if shared == 0 || shared == len(h.Roots) {
		return false
	}
	if slices.ContainsFunc(h.Roots[shared:], func(r RootSet) bool { return slices.ContainsFunc(r.Keys, believed.hasDropped) }) {
		return false
	}
	return believed.CurrentRoots().hasSigned(h.Roots[shared].Signatures) && h.Verify(fs) == nil
}

// MergedRoots returns the charter's root keys after the changes that only a rival has. A change that takes power away
// always counts. One that adds a key or lowers the threshold counts only if the keys that are left by then have signed it,
// and never brings back a key that h has dropped. It checks no signature.
func (h *Charter) MergedRoots(rival *Charter) RootSet {
	merged := RootSet{Keys: slices.Clone(h.CurrentRoots().Keys), Threshold: h.CurrentRoots().Threshold}
	for i := h.sharedRoots(rival); i < len(rival.Roots); i++ {
		before, after := &rival.Roots[i-1], &rival.Roots[i]
		isApproved := merged.hasSigned(after.Signatures)
		merged.Keys = slices.DeleteFunc(merged.Keys, func(k RootKey) bool { return before.Has(k.Key) && !after.Has(k.Key) })
		for _, k := range after.Keys {
			if isApproved && !before.Has(k.Key) && !merged.Has(k.Key) && !h.hasDropped(k) {
				merged.Keys = append(merged.Keys, k)
			}
		}
		isRaised := after.Threshold > merged.Threshold && int(after.Threshold) <= len(merged.Keys)
		isLowered := after.Threshold < min(before.Threshold, merged.Threshold) && isApproved
		if isRaised || isLowered {
			merged.Threshold = after.Threshold
		}
	}
	return merged
}

// Succeeds is Follows that also accepts a rival of the believed charter, if that undoes none of its withdrawals:
// all of the rival's keys must be among MergedRoots, and as many must sign.
func (h *Charter) Succeeds(fs Hash, believed *Charter) error {
	if !h.Rivals(believed) {
		return h.Follows(fs, believed)
	}
	merged, own := believed.MergedRoots(h), h.CurrentRoots()
	for _, k := range own.Keys {
		if !merged.Has(k.Key) {
			return fmt.Errorf("%w: the root key %q has been replaced, or too few of the present keys have added it", ErrRivalRoots, k.Name)
		}
	}
	if own.Threshold < merged.Threshold {
		return fmt.Errorf("%w: %d root keys must sign, and not %d", ErrRivalRoots, merged.Threshold, own.Threshold)
	}
	return h.Verify(fs)
}
