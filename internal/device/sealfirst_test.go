package device

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func (s *stage) awaitSealWaiter() {
	for waiting := false; !waiting && s.ctx.Err() == nil; runtime.Gosched() {
		s.bob.mu.Lock()
		waiting = s.bob.gate.sealWaiters > 0
		s.bob.mu.Unlock()
	}
}

// A link is rehearsed for one counter. If a reader's seal took it, the writer would start again.
func TestAReaderWaitsForTheCounterThatALinkIsRehearsedFor(t *testing.T) {
	s := newStage(t)
	s.bob.gate.sealAfter = sealOverdue * 100 // so that the clock sends no seal on a slow machine
	s.save(fx.Do(format.MakeDir, "keys"))
	s.amend(fx.Protect("keys", 1))
	s.answer()
	writing := s.submit(fx.Write("keys/release", 1))
	s.awaitRead()

	finished := make(chan error, 1)
	go func() { finished <- s.bob.gate.finish(SealFirst(s.ctx, true)) }()
	s.awaitSealWaiter()
	if len(s.pending()) > 0 {
		t.Error("a seal took the counter")
	}
	fx.Must(s.wait(writing))
	s.serve(func() {
		if err := <-finished; err != nil {
			t.Error(err)
		}
	})
}

// answerFirstRequest orders the next thing that Bob signs, as void if so told, and answers it.
func (s *stage) answerFirstRequest(void bool) {
	s.until("something was signed", func(d *Device) bool { return d.session.outstanding() })
	c, reads := s.view()
	ops := c.Pending
	for _, op := range reads {
		ops = append(ops, op)
	}
	if void {
		s.void(ops[0])
	} else {
		s.OrderOps(ops[0])
	}
	s.answer()
}

func (s *stage) journalIsSynced() bool {
	j := s.bob.journal
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.synced == j.written
}

// Whatever Bob is told could come from one side of a fork. His note proves that only if
// a seal from that side has been acknowledged, and a power cut cannot lose it.
func TestNoResultIsGivenOutUntilItsSealIsOnDisk(t *testing.T) {
	read := func(queries ...format.Query) func(*stage) error {
		return func(s *stage) error {
			_, err := s.bob.Read(s.ctx, ReadRequest{Queries: queries})
			return err
		}
	}
	save := func(change format.Change) func(*stage) error {
		return func(s *stage) error {
			_, err := s.submit(change).Wait(s.ctx)
			return err
		}
	}
	lockMissingFile := func(s *stage) error {
		_, err := s.bob.NewLock(format.FileLock, fx.Path("missing"), 1, func() {}).Acquire(wholeFile)
		return err
	}
	for name, c := range map[string]struct {
		operation func(*stage) error
		want      error
	}{
		"a read":                   {read(format.Query{Kind: format.Stat}), nil},
		"a read that is too large": {read(format.Query{Kind: format.Stat}, format.Query{Kind: format.DryRun}), state.ErrTooLarge},
		"a save":                   {save(fx.Write("f", 1)), nil},
		"a refused save":           {save(fx.Write("missing/f", 1)), nil},
		"a void save":              {save(fx.Write("f", 1)), ErrNotSaved},
		"a refused lock":           {lockMissingFile, nil},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.bob.gate.sealAfter = time.Hour // so that the clock sends no seal
			var returned atomic.Bool
			outcome := make(chan error, 1)
			go func() {
				err := c.operation(s)
				returned.Store(true)
				outcome <- err
			}()
			s.answerFirstRequest(c.want == ErrNotSaved)
			s.until("it returned or waited", func(d *Device) bool { return returned.Load() || d.gate.sealWaiters > 0 })
			if returned.Load() {
				t.Fatalf("it returned %v with no seal", <-outcome)
			}
			s.answerFirstRequest(false)
			if err := <-outcome; !errors.Is(err, c.want) {
				t.Errorf("once sealed, it returned %v", err)
			}
			if !s.journalIsSynced() {
				t.Error("it returned before the seal's acknowledgement was on disk")
			}
		})
	}
}

// The servers may have applied the update on another branch.
func TestAVoidUpdateWhoseSealIsWithheldMayStillApply(t *testing.T) {
	s := newStage(t)
	update := s.submit(fx.Write("f", 1))
	s.answerFirstRequest(true)
	if _, err := update.Wait(s.ended()); !errors.Is(err, ErrMayApply) || errors.Is(err, ErrNotSaved) {
		t.Errorf("with no seal, it gave %v", err)
	}
	if _, err := s.wait(update); !errors.Is(err, ErrNotSaved) {
		t.Errorf("with a seal, it gave %v", err)
	}
}

func TestALockIsNotHeldUntilItsGrantIsSealed(t *testing.T) {
	s := newStage(t)
	lock := s.bob.NewLock(format.FileLock, nil, 0, func() {})
	_, outcome := s.take(lock, wholeFile)
	s.answerFirstRequest(false)
	s.until("it returned or waited", func(d *Device) bool { return len(outcome) > 0 || d.gate.sealWaiters > 0 })
	if len(outcome) > 0 || lock.Remaining() > 0 {
		t.Fatal("the lock is held with no seal")
	}
	s.wantTake(outcome, format.OK)
	if lock.until.Load() == 0 {
		t.Error("the take returned before the lock's term began")
	}
}

// The servers can grant a renewal on one branch and decline it on another, where the
// lease then runs out. Both vectors count that renewal, so only a later seal tells them apart.
func TestARenewedLeaseServesOnlyOnceTheGrantIsSealed(t *testing.T) {
	s, h := leasedStage(t)
	s.OrderOps(s.awaitRenewal())
	s.answer()
	s.until("it served or waited", func(d *Device) bool { return h.Remaining() > 0 || d.gate.sealWaiters > 0 })
	if h.Remaining() > 0 || s.cached() {
		t.Fatal("the lease serves with no seal")
	}
	s.serve(func() { fx.Must(0, h.AwaitValid(s.ctx)) })
}

// The update may be void on another branch.
func TestTheCacheShowsItsHoldersUpdateOnlyOnceThatIsSealed(t *testing.T) {
	s, _ := leasedStage(t)
	s.settle(func() { s.bob.gate.sealAfter = time.Hour })
	if _, err := s.bob.Read(s.ended(), statFile); err != nil {
		t.Fatal("with no server, the cache gave", err)
	}
	s.submit(fx.Write("d/f", 2))
	s.answerFirstRequest(false)
	if _, err := s.bob.Read(s.ended(), statFile); !errors.Is(err, ErrNoAnswer) || s.bob.CachedDir(fx.Path("d")) != nil {
		t.Errorf("the cache answered with no seal: %v", err)
	}
	if r := fx.Must(s.read(s.ctx, statFile)); r.Lease == nil || r.Found[0].Entry.Content.Size != 2 {
		t.Errorf("once sealed, the cache gave %+v", r)
	}
}
