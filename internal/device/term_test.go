package device

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

func TestTwoOwnersInOneProcessDoNotShareALockAfterAPause(t *testing.T) {
	s := newStage(t)
	whole := []format.Range{{End: 1, Exclusive: true}}
	first := s.bob.NewLock(format.FileLock, nil, 0, func() {})
	second := s.bob.NewLock(format.FileLock, nil, 0, func() {})
	s.serve(func() { fx.Must(first.Acquire(whole)) })
	s.settle(func() { s.bob.verifier.Aged = format.MaxHistory }) // as if he had been paused after each renewal
	s.serve(func() {
		if status := fx.Must(second.Acquire(whole)); status != format.Locked {
			t.Errorf("the second take is %v, and the locks have %v and %v left", status, first.Remaining(), second.Remaining())
		}
	})
}

// waitsOutAForcedBreak checks that an action takes a term once Bob's head has an early break.
func waitsOutAForcedBreak(t *testing.T, action func(*stage)) {
	s, _ := leasedStage(t)
	leasedBy := time.Now()
	s.settle(func() { s.bob.gate.heads = elapsed.Heads{} }) // as if he had only now seen the lease's epoch
	s.breakEarly()
	s.answer()
	s.serve(func() { action(s) })
	if took := time.Since(leasedBy); took < format.AgedAfter {
		t.Errorf("it returned after %v", took)
	}
}

func TestOutlastingLeasesIncludesThoseThatWereBrokenEarly(t *testing.T) {
	waitsOutAForcedBreak(t, func(s *stage) {
		if err := s.bob.AwaitLeaseExpiry(s.ctx); err != nil {
			t.Error(err)
		}
	})
}

func TestOwningAgainWaitsOutAForcedBreak(t *testing.T) {
	waitsOutAForcedBreak(t, func(s *stage) {
		if _, _, err := s.bob.AcquireExclusiveLease(s.ctx, fx.Path("d"), team.Policy.KeyVersion); err != nil {
			t.Error(err)
		}
	})
}
