package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/device/meter"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestOnlyHistoryFromBeforeAWaitIsProgress(t *testing.T) {
	s := newStage(t)
	s.submit(fx.Write("f", 1))
	sealedAt := func(at time.Time) proof.Epoch {
		return proof.Epoch{Counted: []format.Counted{{Structure: format.Structure{Op: format.OpSeal, SealedAt: at.UnixNano()}}}}
	}
	s.locked(func(d *Device) {
		d.config.Activity = new(meter.Activity)
		d.session.noteReplayed([]proof.Epoch{{}, sealedAt(time.Now().Add(time.Second))})
		if _, apparent := d.config.Activity.Last(); !apparent.IsZero() {
			t.Error("an empty epoch or a later one is progress")
		}
		d.session.noteReplayed([]proof.Epoch{sealedAt(time.Now().Add(-time.Hour))})
		if _, apparent := d.config.Activity.Last(); apparent.IsZero() {
			t.Error("an earlier epoch is no progress")
		}
	})
}

func TestANodeIsBelievedToBeCheckingOnlyAsLongAsTheBlocksNeed(t *testing.T) {
	s := newStage(t)
	write := fx.Write("f", 1)
	write.Content = format.Content{Size: 1 << 30, Levels: 2}
	s.submit(write)
	need := checkTime([]format.Change{write})
	s.locked(func(d *Device) {
		began := time.Now()
		for _, after := range []time.Duration{0, need / 2, need} {
			d.session.hearChecking(began.Add(after))
		}
		if believed := d.session.watch.LastAnswered.Sub(began); believed != need/2 {
			t.Errorf("the node was believed for %v, and the blocks need %v", believed, need)
		}
	})
}

// Bob awaits a read that is never answered. Meanwhile Alice signs one seal after another, each
// dated an hour ago, and the servers show him those. --timeout runs from the last verified progress.
func TestBackdatedSealsCannotPutOffATimeoutForEver(t *testing.T) {
	s := newStage(t)
	go s.bob.Read(s.ctx, leasedStat(""))
	s.awaitRead()
	const rounds = 1000
	for range rounds {
		do(s.Server, s.alice, format.Structure{Op: format.OpSeal, SealedAt: time.Now().Add(-time.Hour).UnixNano()})
		before := time.Now()
		view, _ := s.view()
		fx.Must(0, s.send(s.Answer(view, nil, s.Size(), nil)))
		if verified, _ := s.bob.config.Activity.Last(); verified.Before(before) {
			return
		}
	}
	t.Errorf("the timeout has begun anew %d times, for seals that were made during the wait", rounds)
}
