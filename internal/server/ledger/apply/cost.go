package apply

import (
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

// An epoch that does not fit in a message could never be replayed, and would
// stop every client for good. So an epoch ends once it has cost epochCost, and
// package state bounds what its last structure can add.
const (
	epochCost = 2 << 20
	// MaxEpochBytes bounds an epoch's structures and witness together.
	MaxEpochBytes = epochCost + state.MaxBytes
	// Only structures that cost more than this count towards their user's usage.
	lightCost = 16 << 10
)

// usage is what each user's heavy structures have cost, in one entry of the log.
type usage struct {
	byUser map[format.UserID]int
}

func (u *usage) add(p *state.Policy, id format.DeviceID, cost int) {
	if cost <= lightCost || int(id) >= len(p.Devices) {
		return
	}
	if u.byUser == nil {
		u.byUser = map[format.UserID]int{}
	}
	u.byUser[p.Devices[id].User] += cost
}

// exhausted reports whether a structure must wait for a later entry, because its
// user has had enough of this one. Its node then proposes it again.
func (u *usage) exhausted(p *state.Policy, s *format.Structure) bool {
	if u.byUser == nil || s.IsLight() || int(s.Principal()) >= len(p.Devices) {
		return false
	}
	return u.byUser[p.UserOf(s)] > state.MaxCost
}
