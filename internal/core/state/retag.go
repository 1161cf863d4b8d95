package state

import (
	"errors"
	"slices"

	"forkguard.dev/forkguard/internal/core/format"
)

// LastRetag returns the number of the Retag that a zone's tags come from, be it inherited, or 0 if there is none.
func (p *Policy) LastRetag(zone *format.Rule) uint32 {
	for i := len(p.Retags); i > 0; i-- {
		if p.Keys[p.Retags[i-1].Key].Zone == zone.ID {
			return uint32(i)
		}
	}
	if zone.InheritsTags() {
		return zone.Break.Retag
	}
	return 0
}

// addRetags follows the edits of rules and keys. The root has none, so that a stolen key can never make it unusable.
func (p *Policy) addRetags(retags format.Retags) error {
	for _, r := range retags {
		if int(r.Key) >= len(p.Keys) || int(p.Keys[r.Key].Zone) >= len(p.Rules) || int(r.Follows) > len(p.Retags) {
			return errors.New("new tags must come from a key, and follow earlier ones")
		}
		if zone := &p.Rules[p.Keys[r.Key].Zone]; zone.ID == 0 || zone.Readers == nil || zone.Removed {
			return errors.New("only a directory with readers of its own can get new tags")
		}
		p.Retags = append(slices.Clip(p.Retags), r)
	}
	if len(p.Retags) > 0 && p.Settings.Apply < format.ApplyLeavers {
		return errors.New("no zone can get new tags under this version of apply")
	}
	return nil
}

// checkRetags refuses those of an amendment that led to p if a name may have come since they were made. It would be lost.
func (e *EpochBuilder) checkRetags(p *Policy, retags format.Retags, limit int) format.Status {
	for _, r := range retags {
		if e.walk.Cost() > limit {
			return format.TooLarge
		}
		dir, status := descend(e.walk, e.Files, p.Rules[p.Keys[r.Key].Zone].Path, nil)
		if status != format.OK {
			return status
		}
		if dir.Hash() != r.Tree {
			return format.NotEmpty // after a Conflict, a device would send the same edits again
		}
	}
	return format.OK
}
