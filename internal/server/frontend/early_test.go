package frontend

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A node that replays the log goes on hearing vouches for the newest epochs.
func TestEarlyVouchesCountOnceTheyAreDueIfTheyAreTrue(t *testing.T) {
	users := fx.NewTeam(0, 1, 2)
	ahead := users.Server()
	defer ahead.Close()
	behind := users.Server()
	defer behind.Close()
	grow := func(s *fx.Server) { s.Order(nil, format.Hash{byte(s.Size())}) }
	for ahead.Size() < 6 {
		grow(ahead)
	}
	p := new(panel)
	p.begin(0, behind.History, nil)
	now := time.Now()
	for range maxEarly / 2 {
		p.recordVouch(VouchMsg{Vouch: format.Vouch{Size: 1000}}, now)
	}
	forged := ahead.Vouch(1, 6)
	forged.Device = 2
	for _, v := range []format.Vouch{ahead.Vouch(0, 5), ahead.Vouch(1, 5), ahead.Vouch(0, 3), ahead.Vouch(1, 3), ahead.Vouch(0, 6), forged} {
		p.recordVouch(VouchMsg{Vouch: v}, now)
	}

	for _, want := range []uint64{0, 3, 3, 5, 5} {
		grow(behind)
		p.tip = behind.History.Tip()
		p.recordEarlyVouches(now)
		if p.vouched.Size != want {
			t.Errorf("at size %d the history is vouched for up to %d, want %d", p.tip.Size(), p.vouched.Size, want)
		}
	}
}
