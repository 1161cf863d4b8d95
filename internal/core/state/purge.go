package state

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// An administrator purges a version of a file by listing its root block, which is either all of
// the contents or has the keys of the rest. The list is in the policy, so servers cannot add to
// it, and it never shrinks. Entries stay as they are, and so does every hash of the history.
//
// The invariant: a block is erased only once no present file has it, and no save can still name it.
// So one amendment bars the roots, the administrator then makes sure that no file has them, and the
// very next amendment purges them. Any other lifts the bar. Apply refuses a barred root, and
// nodes void an update that has one further down. A bar raises KeyVersion, so an update
// whose blocks were checked before it is void, and its device makes it again.

func compareHashes(a, b format.Hash) int { return bytes.Compare(a[:], b[:]) }

// IsPurged reports whether an administrator has had a block erased.
func (p *Policy) IsPurged(block format.Hash) bool {
	_, found := slices.BinarySearchFunc(p.Purged, block, compareHashes)
	return found
}

func (p *Policy) isBarred(block format.Hash) bool {
	_, found := slices.BinarySearchFunc(p.Barred, block, compareHashes)
	return found
}

// Forbids reports whether no save may name a block, since it is purged or barred.
func (p *Policy) Forbids(block format.Hash) bool { return p.IsPurged(block) || p.isBarred(block) }

func (p *Policy) setBarred(blocks []format.Hash) error {
	switch {
	case len(blocks) > 0 && p.Settings.Apply < format.ApplyBars:
		return errors.New("nothing can be barred under this version of apply")
	case slices.Contains(blocks, format.Hash{}):
		return errors.New("empty contents cannot be barred")
	case len(p.Purged)+len(blocks) > format.MaxPurged:
		return errTooManyPurged
	}
	p.Barred = slices.SortedFunc(slices.Values(blocks), compareHashes)
	return nil
}

var errTooManyPurged = fmt.Errorf("at most %d versions can ever be purged", format.MaxPurged)

func (p *Policy) addPurged(blocks []format.Hash) error {
	if len(blocks) == 0 {
		return nil
	}
	if p.Settings.Apply < format.ApplyTokens {
		return errors.New("nothing can be purged under this version of apply")
	}
	if slices.Contains(blocks, format.Hash{}) {
		return errors.New("empty contents cannot be purged")
	}
	all := slices.Concat(p.Purged, blocks) // the old list is shared
	slices.SortFunc(all, compareHashes)
	p.Purged = slices.Compact(all)
	if len(p.Purged) > format.MaxPurged {
		return errTooManyPurged
	}
	return nil
}
