package branch

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
)

func TestVouchesGoWithTheEpochsThatARewindTakesBack(t *testing.T) {
	policy := new(state.Policy)
	policy.Settings.Vouchers = 1
	b := &Branch{history: History{amendments: make([]format.Amendment, 1)}, vouches: map[format.UserID]format.Vouch{0: {Size: 2}, 1: {Size: 4}}}
	for range 4 {
		b.history.push(&Epoch{State: state.State{Policy: policy}})
	}
	b.history.Rewind(2)
	if size, _ := b.vouched(b.history.Size()); size != 2 {
		t.Errorf("vouched for up to %d, not 2", size)
	}
}
