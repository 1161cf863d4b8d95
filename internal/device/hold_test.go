package device

import (
	"context"
	"errors"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

var statFile = ReadRequest{Queries: []format.Query{{Kind: format.Stat, Path: fx.Path("d/f")}}, Leased: true}

// leasedStage is one on which Bob has a lease on d, and d/f in his cache. The lease
// is given an hour, so that no test depends on the machine's speed.
func leasedStage(t *testing.T) (*stage, *Hold) {
	t.Parallel()
	s := newStage(t)
	s.bob.config.NewLease = func(*Hold) (any, func(bool)) { return nil, func(bool) {} }
	s.bob.config.LeaseBytes = 1 << 20
	s.save(fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1))
	var h *Hold
	s.serve(func() {
		h, _, _ = s.bob.AcquireExclusiveLease(s.ctx, fx.Path("d"), team.Policy.KeyVersion)
		for !s.cached() {
			fx.Must(s.bob.Read(s.ctx, statFile))
		}
	})
	s.settle(func() { s.bob.setTerms(elapsed.Now() + time.Hour) })
	return s, h
}

// settle answers all that is in flight, and then calls then with Bob's mutex held.
func (s *stage) settle(then func()) {
	s.serve(func() {
		s.bob.mu.Lock()
		defer s.bob.mu.Unlock()
		for len(s.bob.pipeline.inFlight) > 0 || s.bob.renewalUnderWay() {
			s.bob.mu.Unlock()
			time.Sleep(time.Millisecond)
			s.bob.mu.Lock()
		}
		then()
	})
}

func (d *Device) renewalUnderWay() bool {
	return len(d.holder.holds) > 0 && d.holder.untilRenewal() <= 0
}

// cached reports whether Bob would answer for d/f without a server.
func (s *stage) cached() bool {
	s.bob.mu.Lock()
	defer s.bob.mu.Unlock()
	reading, _ := s.bob.leaser.lookUpLeased(&statFile.Queries[0])
	return reading != nil
}

// awaitRenewal has a renewal fall due, and returns it.
func (s *stage) awaitRenewal() *verify.Op {
	s.bob.mu.Lock()
	s.bob.setTerms(elapsed.Now() - format.LeaseTerm)
	s.bob.holder.renewSoon()
	s.bob.mu.Unlock()
	return s.nextRenewal()
}

func (s *stage) nextRenewal() *verify.Op {
	for ; s.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if pending := s.pending(); len(pending) > 0 && pending[len(pending)-1].Renewal != nil {
			return pending[len(pending)-1]
		}
	}
	s.t.Fatal("no renewal came")
	return nil
}

// breakEarly has Alice claim that all of the history is a term old, and write.
func (s *stage) breakEarly() {
	fx.Must(s.alice.Accept(s.Answer(s.alice, nil, s.Size(), nil)))
	s.alice.Aged = s.Size()
	s.save(fx.Write("d/f", 2))
}

func TestATermStartsWhenItsRenewalIsSigned(t *testing.T) {
	s, h := leasedStage(t)
	renewal := s.awaitRenewal()
	signedBy := elapsed.Now()
	s.save(fx.Write("elsewhere", 1)) // the answer takes its time
	s.OrderOps(renewal)
	s.answer()
	s.until("the term began", func(*Device) bool { return h.until.Load() >= int64(signedBy) })
	if late := time.Duration(h.until.Load()) - signedBy - format.LeaseTerm; late > 0 {
		t.Fatalf("the term ends %v late", late)
	}
}

func TestADeclinedRenewalStartsNoTerm(t *testing.T) {
	s, h := leasedStage(t)
	s.void(s.awaitRenewal())
	s.answer()
	if s.nextRenewal(); h.Remaining() > 0 || s.cached() {
		t.Fatal("the lease is relied on")
	}
}

func TestABrokenLeaseIsNotRenewed(t *testing.T) {
	s, h := leasedStage(t)
	renewal := s.awaitRenewal()
	s.breakEarly()
	s.OrderOps(renewal)
	s.answer()
	if next := s.nextRenewal(); len(next.Renewal.Keep) > 0 || h.Remaining() > 0 {
		t.Fatal("the lease is kept")
	}
}

func TestNothingFinishesWithinATermOfAForcedBreak(t *testing.T) {
	s, _ := leasedStage(t)
	leasedBy := time.Now()
	s.settle(func() { s.bob.gate.heads = elapsed.Heads{} }) // as if he had only now seen the lease's epoch
	s.breakEarly()
	s.answer()
	if s.cached() {
		t.Error("the cache answers")
	}
	finished := make(chan time.Duration, 2)
	s.serve(func() {
		pending := s.submit(fx.Write("elsewhere", 1))
		go func() {
			pending.Wait(s.ctx)
			finished <- time.Since(leasedBy)
		}()
		fx.Must(s.bob.Read(s.ctx, ReadRequest{Queries: statFile.Queries}))
		finished <- time.Since(leasedBy)
		if first := min(<-finished, <-finished); first < format.AgedAfter {
			t.Errorf("an operation finished after %v", first)
		}
	})
}

func TestTheCacheIsSilentAboutAPendingUpdate(t *testing.T) {
	s, _ := leasedStage(t)
	beside := s.submit(fx.Write("d/g", 1))
	if !s.cached() {
		t.Error("an update beside the file keeps it from the cache")
	}
	pending := s.submit(fx.Write("d/f", 2))
	if s.cached() {
		t.Error("the cache answers, though others may have seen the update")
	}
	fx.Must(s.wait(beside))
	fx.Must(s.wait(pending))
	s.serve(func() {
		if size := fx.Must(s.bob.Read(s.ctx, statFile)).Found[0].Entry.Content.Size; size != 2 {
			t.Errorf("the file has %d bytes", size)
		}
	})
}

func TestACachedReadUnsealsAndObeysFloorsAndAlarms(t *testing.T) {
	s, h := leasedStage(t)
	s.serve(func() { s.bob.Note(s.ctx) })
	s.save(fx.Write("elsewhere", 1))
	s.serve(func() { s.bob.reader.sendAndAwaitRead(s.ctx, lateStat()) })
	s.locked(func(d *Device) { d.verifier.FinishedSize = d.verifier.SealedSize }) // as if its caller had gone
	if !s.bob.Status().Sealed || !s.cached() || s.bob.Status().Sealed {
		t.Error("a cached read leaves the device sealed")
	}
	s.settle(func() { s.bob.verifier.PendingNotes = []verify.Note{*s.alice.Note(team.Policy.FS)} })
	if s.cached() {
		t.Error("the cache answers below a floor")
	}
	s.settle(func() {
		s.bob.verifier.PendingNotes = nil
		s.bob.halt(&Alarm{})
	})
	if _, err := s.bob.Read(context.Background(), statFile); !errors.Is(err, ErrTampering) || h.Remaining() > 0 {
		t.Errorf("after an alarm: %v, and %v left", err, h.Remaining())
	}
}

func TestALeaseIsReleasedOnlyAfterItsUserHasLetGo(t *testing.T) {
	s, h := leasedStage(t)
	told, letGo := make(chan struct{}), make(chan struct{})
	s.settle(func() {
		h.onEnd = func(bool) {
			close(told)
			<-letGo
		}
	})
	h.Release()
	<-told
	renewal := s.awaitRenewal()
	if len(renewal.Renewal.Keep) != 1 || s.cached() {
		t.Error("the lease is released already, or still relied on")
	}
	s.OrderOps(renewal)
	s.answer()
	close(letGo)
	s.serve(func() {
		s.bob.mu.Lock()
		defer s.bob.mu.Unlock()
		s.bob.await(s.ctx, func() bool { return s.bob.holder.released > 0 })
	})
	if h.Remaining() > 0 || s.History.Tip().Header.Holders > 0 {
		t.Error("a late renewal has brought the lease back")
	}
}

func TestTheCacheWaitsForAnOverdueSeal(t *testing.T) {
	s, _ := leasedStage(t)
	s.settle(func() { s.bob.makeSealOverdue() })
	if s.cached() {
		t.Error("the cache answers")
	}
}

func TestAnUpdateThatTheCacheHasBeenShownIsNotMadeOnItAgain(t *testing.T) {
	s, _ := leasedStage(t)
	s.serve(func() {
		fx.Must(s.bob.Read(s.ctx, ReadRequest{Queries: []format.Query{{Kind: format.List, Path: fx.Path("d"), Limit: 10}}}))
	})
	pending := s.submit(fx.Move("d/f", "d/g"), fx.Write("d/f", 2))
	s.OrderOps(s.pending()...)
	moved := ReadRequest{Queries: []format.Query{{Kind: format.Stat, Path: fx.Path("d/g")}, {Kind: format.List, Path: fx.Path("d"), Limit: 10}}}
	go s.bob.Read(s.ctx, moved)
	_, read := s.awaitRead()
	s.OrderOps(read)
	c, reads := s.view()
	c.Pending = nil // the read is answered, and the update is not
	if err := s.send(s.Answer(c, nil, s.Size(), reads)); err != nil {
		t.Fatal(err)
	}
	fx.Must(s.wait(pending))
	s.serve(func() {
		r := fx.Must(s.bob.Read(s.ctx, ReadRequest{Queries: moved.Queries[:1], Leased: true}))
		if size := r.Found[0].Entry.Content.Size; size != 1 {
			t.Errorf("the file that was moved has %d bytes", size)
		}
	})
}

func TestNewKeysEndALease(t *testing.T) {
	s, h := leasedStage(t)
	s.amend(rotate)
	s.answer()
	if h.Remaining() > 0 {
		t.Error("the lease is relied on")
	}
}

// setTerms has all holds last as if their renewal had been signed at a time.
func (d *Device) setTerms(signed time.Duration) {
	d.holder.renewed = signed
	for _, h := range d.holder.holds {
		if !h.ending {
			h.until.Store(int64(signed + format.LeaseTerm))
		}
	}
}
