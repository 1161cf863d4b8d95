package device

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/delivery"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func (s *stage) awaitSealWaiter() {
	for waiting := false; !waiting && s.ctx.Err() == nil; runtime.Gosched() {
		s.bob.mu.Lock()
		waiting = s.bob.sealer.sealWaiters > 0
		s.bob.mu.Unlock()
	}
}

// A link is rehearsed for one counter. If a reader's seal took it, the writer would start again.
func TestAReaderWaitsForTheCounterThatALinkIsRehearsedFor(t *testing.T) {
	s := newStage(t)
	s.bob.sealer.sealAfter = sealOverdue * 100 // so that the clock sends no seal on a slow machine
	s.save(fx.Do(format.MakeDir, "keys"))
	s.amend(fx.Protect("keys", 1))
	fx.Must(s.read(s.ctx, leasedStat("")))
	writing := s.submit(fx.Write("keys/release", 1))
	s.awaitRead()

	finished := make(chan error, 1)
	go func() { finished <- s.bob.gate.finish(SealFirst(s.ctx, true), delivery.Answer) }()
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

// afterPowerCut returns what is sure to be left of Bob's memory.
func (s *stage) afterPowerCut() verify.Progress {
	data := fx.Must(os.ReadFile(filepath.Join(s.bob.config.Dir, journalFile)))
	return fx.Must(replayJournal(data, new(verify.DurableState))).synced
}

// stallDisk has Bob's next sync wait until resume. stalled reports whether it has begun.
func (s *stage) stallDisk() (stalled func() bool, resume func()) {
	var began atomic.Bool
	resumed := make(chan struct{})
	s.locked(func(d *Device) {
		fx.Must(0, d.repairJournal())
		d.journal.mu.Lock()
		defer d.journal.mu.Unlock()
		d.journal.flush = func(f *os.File) error {
			began.Store(true)
			select {
			case <-resumed:
			case <-s.ctx.Done():
			}
			return f.Sync()
		}
	})
	return began.Load, func() { close(resumed) }
}

func (d *Device) makeSealOverdue() {
	d.sealer.unsealedSince = time.Now().Add(-sealOverdue)
	d.verifier.LastSignedAt = time.Now().Add(-2 * maxSealInterval).UnixNano()
}

type result struct {
	operation func(*stage) error
	want      error
}

func everyKindOfResult() map[string]result {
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
	return map[string]result{
		"a read":                   {read(format.Query{Kind: format.Stat}), nil},
		"a read that is too large": {read(format.Query{Kind: format.Stat}, format.Query{Kind: format.DryRun}), state.ErrTooLarge},
		"a save":                   {save(fx.Write("f", 1)), nil},
		"a refused save":           {save(fx.Write("missing/f", 1)), nil},
		"a void save":              {save(fx.Write("f", 1)), ErrNotSaved},
		"a refused lock":           {lockMissingFile, nil},
	}
}

// Whatever Bob is told could come from one side of a fork. His note proves that only if it has the receipt, even after a power cut.
func TestEachResultWaitsForItsReceiptToBeOnDiskAndForNoSeal(t *testing.T) {
	for name, c := range everyKindOfResult() {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.bob.sealer.sealAfter = time.Hour
			stalled, resume := s.stallDisk()
			outcome := make(chan error, 1)
			go func() { outcome <- c.operation(s) }()
			s.answerFirstRequest(c.want == ErrNotSaved)
			s.until("it returned or waited", func(*Device) bool { return len(outcome) > 0 || stalled() })
			if len(outcome) > 0 {
				t.Fatalf("it returned %v with no sync", <-outcome)
			}
			resume()
			if err := <-outcome; !errors.Is(err, c.want) || len(s.pending()) > 0 {
				t.Errorf("it returned %v, with %d structures pending", err, len(s.pending()))
			}
			if left := s.afterPowerCut().Receipt; left == nil || left.Head() != s.History.Head(s.Size()) {
				t.Errorf("the disk has the receipt %v", left)
			}
		})
	}
}

// A voucher's head runs ahead of its receipt, and is pinned for nobody.
func TestAStateThatWasOnlyReplayedIsShownOnlyWithAReceipt(t *testing.T) {
	for name, look := range map[string]func(context.Context, *Device, uint64) error{
		"a read": func(ctx context.Context, d *Device, at uint64) error {
			_, err := d.Read(ctx, ReadRequest{At: at, Queries: leasedStat("f").Queries})
			return err
		},
		"a trace": func(ctx context.Context, d *Device, at uint64) error {
			_, err := d.Trace(ctx, at, fx.Path("f"), Scan{})
			return err
		},
		"a comparison": func(ctx context.Context, d *Device, at uint64) error {
			_, err := d.Differences(ctx, [2]uint64{1, at}, nil, nil)
			return err
		},
		"records": func(ctx context.Context, d *Device, at uint64) error {
			return d.Records(ctx, 1, at, func(*proof.Record) error { return nil })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			fx.Must(s.read(s.ctx, leasedStat("")))
			s.save(fx.Write("f", 1))
			s.answer()
			at := s.Size()
			s.serve(func() { fx.Must(0, look(s.ctx, s.bob, at)) })
			if left := s.afterPowerCut(); left.Shown() < at {
				t.Errorf("the state at %d was shown, and the receipt on disk has the base %d", at, left.Shown())
			}
		})
	}
}

// By its last date a device refuses a horizon that comes too early.
func TestADeviceThatOnlyReadsSealsOnceItsDateIsOld(t *testing.T) {
	for age, want := range map[time.Duration]uint64{time.Minute: 0, maxSealInterval: 1, -2 * maxSealInterval: 1} {
		for _, exits := range []bool{false, true} {
			s := newStage(t)
			s.bob.verifier.LastSignedAt = time.Now().Add(-age).UnixNano()
			fx.Must(s.read(s.ctx, leasedStat("")))
			if exits {
				s.serve(func() { s.bob.Close(s.ctx) })
			} else {
				s.locked(func(d *Device) { d.sealer.sealIfDue(time.Now().Add(sealOverdue)) })
			}
			if got := s.bob.Stats().Seals.Load(); got != want {
				t.Errorf("with a date that is %v old, it signed %d seals", age, got)
			}
		}
	}
}

func TestWithSealAlwaysNoResultIsGivenOutUntilItsSealIsOnDisk(t *testing.T) {
	for name, c := range everyKindOfResult() {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.bob.config.SealAlways = true
			s.bob.sealer.sealAfter = time.Hour // so that the clock sends no seal
			var returned atomic.Bool
			outcome := make(chan error, 1)
			go func() {
				err := c.operation(s)
				returned.Store(true)
				outcome <- err
			}()
			s.answerFirstRequest(c.want == ErrNotSaved)
			s.until("it returned or waited", func(d *Device) bool { return returned.Load() || d.sealer.sealWaiters > 0 })
			if returned.Load() {
				t.Fatalf("it returned %v with no seal", <-outcome)
			}
			s.answerFirstRequest(false)
			if err := <-outcome; !errors.Is(err, c.want) {
				t.Errorf("once sealed, it returned %v", err)
			}
			if left := s.afterPowerCut(); left.Receipt == nil || left.SealedSize < left.FinishedSize {
				t.Error("it returned before the seal's acknowledgement was on disk")
			}
		})
	}
}

// The servers may have applied the update on another branch.
func TestAVoidUpdateWhoseSealIsWithheldMayStillApply(t *testing.T) {
	s := newStage(t)
	s.bob.config.SealAlways = true
	update := s.submit(fx.Write("f", 1))
	s.answerFirstRequest(true)
	if _, err := update.Wait(s.ended()); !errors.Is(err, ErrMayApply) || errors.Is(err, ErrNotSaved) {
		t.Errorf("with no seal, it gave %v", err)
	}
	if _, err := s.wait(update); !errors.Is(err, ErrNotSaved) {
		t.Errorf("with a seal, it gave %v", err)
	}
}

// A barrier holds up what a result must wait for: the disk, or with seal always a seal.
type barrier func(*stage) (waits func(*Device) bool, lift func())

func withEachBarrier(t *testing.T, test func(*testing.T, barrier)) {
	t.Run("the disk", func(t *testing.T) {
		test(t, func(s *stage) (func(*Device) bool, func()) {
			stalled, resume := s.stallDisk()
			return func(*Device) bool { return stalled() }, resume
		})
	})
	t.Run("a seal", func(t *testing.T) {
		test(t, func(s *stage) (func(*Device) bool, func()) {
			s.locked(func(d *Device) { d.config.SealAlways = true })
			return func(d *Device) bool { return d.sealer.sealWaiters > 0 }, func() {}
		})
	})
}

func TestALockIsNotHeldUntilItsGrantCanBeProved(t *testing.T) {
	withEachBarrier(t, func(t *testing.T, raise barrier) {
		s := newStage(t)
		waits, lift := raise(s)
		lock := s.bob.NewLock(format.FileLock, nil, 0, func() {})
		_, outcome := s.take(lock, wholeFile)
		s.answerFirstRequest(false)
		s.until("it returned or waited", func(d *Device) bool { return len(outcome) > 0 || waits(d) })
		if len(outcome) > 0 || lock.Remaining() > 0 {
			t.Fatal("the lock is held")
		}
		lift()
		s.wantTake(outcome, format.OK)
		if lock.until.Load() == 0 {
			t.Error("the take returned before the lock's term began")
		}
	})
}

// The servers can grant a renewal on one branch and decline it on another, where the
// lease then runs out. Both vectors count that renewal, so they do not tell the two apart.
func TestARenewedLeaseServesOnlyOnceTheGrantCanBeProved(t *testing.T) {
	withEachBarrier(t, func(t *testing.T, raise barrier) {
		s, h := leasedStage(t)
		s.OrderOps(s.awaitRenewal())
		waits, lift := raise(s)
		s.answer()
		s.until("it served or waited", func(d *Device) bool { return h.Remaining() > 0 || waits(d) })
		if h.Remaining() > 0 || s.cached() {
			t.Fatal("the lease serves")
		}
		lift()
		s.serve(func() { fx.Must(0, h.AwaitValid(s.ctx)) })
	})
}

// The update may be void on another branch.
func TestTheCacheShowsItsHoldersUpdateOnlyOnceThatCanBeProved(t *testing.T) {
	withEachBarrier(t, func(t *testing.T, raise barrier) {
		s, _ := leasedStage(t)
		s.settle(func() { s.bob.sealer.sealAfter = time.Hour })
		if _, err := s.bob.Read(s.ended(), statFile); err != nil {
			t.Fatal("with no server, the cache gave", err)
		}
		s.submit(fx.Write("d/f", 2))
		waits, lift := raise(s)
		s.answerFirstRequest(false)
		read := make(chan *ReadResult, 1)
		go func() { read <- fx.Must(s.bob.Read(s.ctx, statFile)) }()
		s.until("it answered or waited", func(d *Device) bool { return len(read) > 0 || waits(d) })
		if len(read) > 0 || s.bob.CachedDir(fx.Path("d")) != nil {
			t.Fatal("the cache answered")
		}
		lift()
		s.serve(func() {
			if r := <-read; r.Lease == nil || r.Found[0].Entry.Content.Size != 2 {
				t.Errorf("afterwards, the cache gave %+v", r)
			}
		})
	})
}
