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

func compareHashes(a, b format.Hash) int { return bytes.Compare(a[:], b[:]) }

// IsPurged reports whether an administrator has had a block erased.
func (p *Policy) IsPurged(block format.Hash) bool {
	_, found := slices.BinarySearchFunc(p.Purged, block, compareHashes)
	return found
}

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
		return fmt.Errorf("at most %d versions can ever be purged", format.MaxPurged)
	}
	return nil
}
