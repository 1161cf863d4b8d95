package device

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/delivery"
	"forkguard.dev/forkguard/internal/core/proof"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// epochsToPick are enough to be picked from at once.
const epochsToPick = drawEpochs

// pickingStage is one on which Bob will pick every epoch that he jumps over.
func pickingStage(t *testing.T) *stage {
	t.Parallel()
	s := newStage(t)
	s.bob.spots.sampler.chance = 1
	for range epochsToPick {
		s.Order(nil)
	}
	return s
}

// jump takes Bob to the tip on the word of Alice and Carol.
func (s *stage) jump() {
	c, _ := s.view()
	vouched := s.Vouched(s.Size(), s.Vouch(alice, s.Size()), s.Vouch(carol, s.Size()))
	fx.Must(0, s.send(s.Answer(c, vouched, 0, nil)))
}

// withholdExcerpts has the servers answer with an error until the result is set.
func (s *stage) withholdExcerpts(err error) (shown *atomic.Bool) {
	shown = new(atomic.Bool)
	s.lie = func(v codec.Value) (codec.Value, error) {
		if _, ok := v.(*proof.Excerpt); ok && !shown.Load() {
			return nil, err
		}
		return v, nil
	}
	return shown
}

func (s *stage) makePicksOverdue() {
	s.locked(func(d *Device) {
		if len(d.spots.picks) == 0 {
			s.t.Fatal("no pick is open")
		}
		// The goroutine that watches a pick reads its time with no lock.
		overdue := *d.spots.picks[0]
		overdue.due = time.Time{}
		d.spots.picks = append(d.spots.picks, &overdue)
		d.running.Go(func() { d.spots.workThrough(&overdue) })
	})
}

func TestEveryEpochThatIsPickedIsReplayed(t *testing.T) {
	s := pickingStage(t)
	s.jump()
	s.until("the picks were done", func(d *Device) bool { return len(d.spots.picks) == 0 })
	if status := s.bob.Status(); status.SpotChecked != epochsToPick || status.Alarm != nil {
		t.Errorf("%d epochs were replayed, with alarm %v", status.SpotChecked, status.Alarm)
	}
}

func TestAFalseEpochThatIsPickedRaisesAnAlarm(t *testing.T) {
	s := pickingStage(t)
	unsigned := s.alice.SignCounted(seal)
	unsigned.Signature[0]++
	s.OrderOps(unsigned)
	s.Order(nil)
	s.jump()
	s.until("the picks were done", func(d *Device) bool { return len(d.spots.picks) == 0 || d.fatal != nil })
	if alarm := s.bob.Status().Alarm; alarm == nil || alarm.Evidence.FalseEpoch == nil {
		t.Errorf("the alarm is %v", alarm)
	}
}

func TestAWithheldPickStallsTheDeviceEvenAfterARestart(t *testing.T) {
	s := pickingStage(t)
	shown := s.withholdExcerpts(errors.New("not now"))
	s.jump()
	unsealed := SealFirst(s.ended(), false) // so that only the pick can hold it up
	if err := s.bob.gate.finish(unsealed, delivery.Answer); err != nil {
		t.Errorf("before the pick is overdue: %v", err)
	}
	s.serve(func() { s.bob.Note(s.ctx) })
	s.restart()
	if err := s.bob.gate.finish(unsealed, delivery.Answer); !errors.Is(err, ErrNoAnswer) {
		t.Fatalf("after a restart: %v", err)
	}

	shown.Store(true)
	fx.Must(s.read(s.ctx, leasedStat("")))
	if checked := s.bob.Status().SpotChecked; checked != epochsToPick {
		t.Errorf("a read finished when %d epochs had been replayed", checked)
	}
	s.until("the file of picks was removed", func(d *Device) bool {
		_, err := os.Stat(filepath.Join(d.config.Dir, picksFile))
		return err != nil
	})
}

func TestAPickDoesNotExpireOnTheServersWord(t *testing.T) {
	s := pickingStage(t)
	s.withholdExcerpts(wire.ErrExpired)
	s.jump()
	s.makePicksOverdue()
	if _, err := s.read(s.ctx, leasedStat("")); !errors.Is(err, ErrTampering) || s.bob.Status().Alarm != nil {
		t.Errorf("a read gave %v", err)
	}
}

func TestNoPickIsDroppedWhenThereAreTooMany(t *testing.T) {
	s := pickingStage(t)
	s.withholdExcerpts(errors.New("not now"))
	s.locked(func(d *Device) {
		for from := range uint64(2 * maxPicks) {
			d.spots.addPick(epochRange{from: from + 1, to: from + 2, chance: 1}, time.Now())
		}
	})
	s.restart()
	if picks := s.bob.spots.picks; len(picks) != maxPicks || picks[maxPicks-1].to != 2*maxPicks+1 {
		t.Errorf("%d picks are kept", len(picks))
	}
}
