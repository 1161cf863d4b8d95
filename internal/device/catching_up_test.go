package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/device/failover"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// A node that answers nothing must not keep a device from the others for ever.
func TestPaddingIsNoProgressAndTrueEpochsAreOnlyForATime(t *testing.T) {
	s := newStage(t)
	countsAsProgress := func(epochs, size int) (counts bool) {
		for range epochs {
			s.Order(nil)
		}
		s.locked(func(d *Device) { d.session.watch.LastAnswered = time.Time{} })
		view, _ := s.view()
		fx.Must(s.bob.session.accept(&wire.Reply{Reply: *s.Answer(view, nil, s.Size(), nil)}, size))
		s.locked(func(d *Device) { counts = !d.session.watch.LastAnswered.IsZero() })
		return counts
	}
	if countsAsProgress(0, 2<<20) {
		t.Error("padding counts")
	}
	if !countsAsProgress(17, 1000) {
		t.Error("a long replay does not count")
	}
	s.locked(func(d *Device) { d.session.watch.CatchingUp = d.session.watch.CatchingUp.Add(-failover.CatchUpFor) })
	if countsAsProgress(17, 1000) {
		t.Error("true epochs count for ever")
	}
}
