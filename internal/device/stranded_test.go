package device

import (
	"errors"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

func TestALostPickStrandsTheDevice(t *testing.T) {
	s := pickingStage(t)
	s.withholdExcerpts(wire.ErrLost)
	s.jump()
	s.makePicksOverdue()
	if _, err := s.read(s.ctx, leasedStat("")); !errors.Is(err, ErrStranded) || errors.Is(err, ErrTampering) {
		t.Errorf("a read gave %v", err)
	}
}

func TestAChosenHeadExcusesOnlyTheLostPicksBeforeIt(t *testing.T) {
	s := pickingStage(t)
	chosen := s.History.Head(s.Size() - 3)
	s.bob.Trust(chosen)
	s.withholdExcerpts(wire.ErrLost)
	s.jump()
	s.until("the pick has come to the chosen head", func(d *Device) bool {
		return len(d.spots.picks) == 1 && d.spots.picks[0].from == chosen.Size
	})
}

func TestOnlyTheTrustedHeadNeedsNoVouch(t *testing.T) {
	s := pickingStage(t)
	trusted := s.History.Head(s.Size() - 3)
	s.locked(func(d *Device) { d.verifier.Trusted = &trusted })
	jumpTo := func(size uint64) error {
		c, _ := s.view()
		return s.send(s.Answer(c, s.Vouched(size), 0, nil))
	}
	for _, size := range []uint64{trusted.Size - 1, trusted.Size + 1} {
		if err := jumpTo(size); !isLie(err) {
			t.Errorf("a jump to %d with no vouch gave %v", size, err)
		}
	}
	fx.Must(0, jumpTo(trusted.Size))
	if err := jumpTo(s.Size()); !isLie(err) {
		t.Errorf("a jump from the trusted head with no vouch gave %v", err)
	}
}

func TestADeviceThatHasWorkedTrustsNoHeadByItself(t *testing.T) {
	s := pickingStage(t)
	s.locked(func(d *Device) {
		d.session.chosenHead = s.History.Head(s.Size())
		d.verifier.Settled = 1
		if d.session.meetLoss(); d.verifier.Trusted != nil || d.failAllErr != ErrStranded {
			t.Errorf("it trusts %v, and has failed with %v", d.verifier.Trusted, d.failAllErr)
		}
	})
}
