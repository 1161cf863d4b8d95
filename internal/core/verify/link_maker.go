package verify

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// LinkMaker returns the one structure that has led a protected directory from one verified tip of its
// chain to the next, or nothing. An epoch's list of structures rests on vouches, but this one is signed by the link's writer.
func LinkMaker(p *state.Policy, counted []format.Counted, before, after *format.PlacedLink) []format.Counted {
	if after == nil || after.Prev != before.Hash() {
		return nil
	}
	for i := range counted {
		s := &counted[i].Structure
		carriesLink := s.Update.Link != nil && *s.Update.Link == after.ChainLink && s.Device == after.Device
		if carriesLink && counted[i].Result.Status == format.OK && p.Signed(s) {
			return counted[i : i+1]
		}
	}
	return nil
}
