package device

import (
	"context"
	"errors"
	"os"
	"testing"

	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestSettleFirstWaitsForAnUpdateThatAFailedJournalLeftInDoubt(t *testing.T) {
	ways := map[string]func(*stage) error{
		"in flight": func(s *stage) error {
			p := s.submit(fx.Write("doubtful", 1))
			s.locked(func(d *Device) { d.journalFailed(os.ErrPermission) })
			_, err := p.Wait(s.ctx)
			return err
		},
		"being signed": func(s *stage) error {
			s.swapJournal(os.DevNull, os.O_RDONLY)
			return s.trySubmit(fx.Write("doubtful", 1))
		},
	}
	for name, leaveInDoubt := range ways {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			fx.Must(s.wait(s.submit(fx.Write("first", 1))))
			s.locked(func(d *Device) { d.timer.Stop() }) // or a seal might meet the failure first
			if err := leaveInDoubt(s); !errors.Is(err, ErrMayApply) {
				t.Fatal(err)
			}
			ended, cancel := context.WithCancel(SettleFirst(s.ctx))
			cancel()
			if s.bob.reader.settleAbandoned(ended) == nil {
				t.Error("a read may go ahead of the update")
			}
			fx.Must(s.wait(s.submit(fx.Write("last", 1))))
			if err := s.bob.reader.settleAbandoned(ended); err != nil {
				t.Errorf("once it is settled: %v", err)
			}
		})
	}
}
