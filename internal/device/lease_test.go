package device

import (
	"errors"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device/demand"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/sys/elapsed"
)

// A treeStage is one on which Bob owns top/dir, and has all of it in his cache. One
// file in there has a second name outside.
type treeStage struct {
	*stage
	lease *Hold
}

func newTreeStage(t *testing.T) *treeStage {
	t.Parallel()
	s := &treeStage{stage: newStage(t)}
	s.bob.config.LeaseBytes = 1 << 20
	s.bob.config.NewLease = func(*Hold) (any, func(bool)) { return nil, func(bool) {} }
	s.save(
		fx.Do(format.MakeDir, "other"), fx.Do(format.MakeDir, "top"), fx.Do(format.MakeDir, "top/dir"), fx.Do(format.MakeDir, "top/dir/sub"),
		fx.Write("top/dir/file", 1), fx.Write("top/dir/sub/deep", 1), fx.Write("top/outside", 1),
		fx.Write("top/dir/sub/linked", 1), fx.HardLink("top/dir/sub/linked", "top/alias"))
	s.serve(func() { s.lease, _, _ = s.bob.AcquireExclusiveLease(s.ctx, fx.Path("top/dir"), team.Policy.KeyVersion) })
	s.stopClock()
	for _, path := range []string{"top/dir/sub/deep", "top/dir/sub/linked", "top/dir/file", "top/dir/new", "top/dir/sub"} {
		fx.Must(s.read(s.ctx, leasedStat(path)))
	}
	s.stopClock()
	return s
}

// stopClock keeps Bob's holds from running out, and a seal from falling due,
// however slow the machine is.
func (s *treeStage) stopClock() {
	s.settle(func() {
		s.bob.setTerms(elapsed.Now() + time.Hour)
		s.bob.sealer.unsealedSince = time.Now().Add(time.Hour)
		s.lease.used = elapsed.Now() + time.Hour
	})
}

// inCache returns what Bob would answer with no server, or nil.
func (s *treeStage) inCache(path string) (reading *ReadResult) {
	s.locked(func(d *Device) { reading, _ = d.leaser.lookUpLeased(&format.Query{Path: fx.Path(path)}) })
	return reading
}

func (s *treeStage) takeRootLock() *Hold {
	lock := s.bob.NewLock(format.FileLock, nil, 0, func() {})
	s.serve(func() { fx.Must(lock.Acquire(wholeFile)) })
	s.stopClock()
	return lock
}

var wholeFile = []format.Range{{End: 1, Exclusive: true}}

func TestNothingIsAnsweredFromTheCacheThatCouldNotFinish(t *testing.T) {
	for name, spoil := range map[string]func(*Device, *Hold){
		"the term is over":          func(_ *Device, h *Hold) { h.until.Store(int64(elapsed.Now())) },
		"the lease is recalled":     func(d *Device, h *Hold) { d.leaser.recalled([]format.HoldID{h.id()}) },
		"the cache is behind":       func(_ *Device, h *Hold) { h.current = false },
		"a seal is overdue":         func(d *Device, _ *Hold) { d.makeSealOverdue() },
		"a note is being made":      func(d *Device, _ *Hold) { d.sealer.noting++ },
		"a spot check is overdue":   func(d *Device, _ *Hold) { d.spots.picks = picks{new(pick)} },
		"a colleague's note waits":  func(d *Device, _ *Hold) { d.verifier.PendingNotes = make([]verify.Note, 1) },
		"another's hold was broken": func(d *Device, _ *Hold) { d.verifier.Head.Header.UnconfirmedAged = d.verifier.Size() + 1 },
		"there is an alarm":         func(d *Device, _ *Hold) { d.raiseIfAlarm(&verify.Alarm{Reason: "two histories"}) },
		"the journal cannot be written": func(d *Device, _ *Hold) {
			d.journal.dir = "/dev/null/home"
			d.journalFailed(d.journal.fail(errors.New("no room")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTreeStage(t)
			if s.inCache("top/dir/file") == nil || s.bob.CachedDir(fx.Path("top/dir/sub")) == nil {
				t.Fatal("nothing is cached")
			}
			s.locked(func(d *Device) { spoil(d, s.lease) })
			if name != "the cache is behind" && s.bob.CachedDir(fx.Path("top")) != nil {
				t.Error("the cache answered for an ancestor")
			}
			if s.inCache("top/dir/file") != nil || s.bob.CachedDir(fx.Path("top/dir/sub")) != nil {
				t.Error("the cache answered")
			}
		})
	}
}

func TestWhatAPendingUpdateKeepsTheCacheSilentAbout(t *testing.T) {
	const file, absent, sub, deep, linked = "top/dir/file", "top/dir/new", "top/dir/sub", "top/dir/sub/deep", "top/dir/sub/linked"
	for name, c := range map[string]struct {
		change   format.Change
		silent   []string
		ancestor bool // whether sub is still known as one
	}{
		"a write below":     {fx.Write(deep, 2), []string{sub, deep, linked}, true},
		"a removal above":   {fx.Do(format.RemoveTree, sub), []string{sub, deep, linked}, false},
		"a move into it":    {format.Change{Action: format.Rename, Path: fx.Path("top/outside"), To: fx.Path(absent)}, []string{absent, sub, linked}, true},
		"another name":      {fx.Write("top/alias", 2), []string{sub, linked}, true},
		"a new directory":   {fx.Do(format.EnsureDir, absent), []string{absent}, true},
		"the way to it":     {fx.Do(format.EnsureDir, "top"), nil, true},
		"a check":           {fx.Do(format.Check, sub), nil, true},
		"an ancestor moves": {fx.Move("top", "moved"), []string{file, absent, sub, deep, linked}, false},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTreeStage(t)
			s.submit(c.change)
			for _, path := range []string{file, absent, sub, deep, linked} {
				if silent := s.inCache(path) == nil; silent != slices.Contains(c.silent, path) {
					t.Errorf("%s: silent is %v", path, silent)
				}
			}
			if known := s.bob.CachedDir(fx.Path(sub)) != nil; known != c.ancestor {
				t.Errorf("as an ancestor, known is %v", known)
			}
		})
	}
}

func TestALeaseEndsWhenItsHolderMovesTheDirectory(t *testing.T) {
	s := newTreeStage(t)
	s.wantSaved(s.submit(fx.Move("top", "moved")))
	if s.lease.Remaining() > 0 || s.bob.CachedDir(fx.Path("top")) != nil {
		t.Error("the lease is relied on")
	}
}

func TestACacheThatMissedAnUpdateIsNotRevivedByTheNext(t *testing.T) {
	s := newTreeStage(t)
	s.wantSaved(s.submit(fx.Move("top/outside", "top/dir/new")))
	s.wantSaved(s.submit(fx.Write("top/dir/file", 2)))
	if r := fx.Must(s.read(s.ctx, leasedStat("top/dir/new"))); r.Found[0].Status != format.OK {
		t.Errorf("the file that was moved in is %q", r.Found[0].Status)
	}
}

func TestOnlyTrueDirectoriesAreGivenAsAncestors(t *testing.T) {
	s := newTreeStage(t)
	for path, want := range map[string]bool{
		"": true, "top": true, "top/dir": true, "top/dir/sub": true,
		"other": false, "top/outside": false, "top/dir/file": false, "top/dir/new": false,
	} {
		got := s.bob.CachedDir(fx.Path(path))
		if (got != nil) != want {
			t.Errorf("%q: got %v", path, got)
		} else if want && got.Found[0].Entry.ID != s.History.Tip().State.Query(new(merkle.Walk), &format.Query{Path: fx.Path(path)}).Entry.ID {
			t.Errorf("%q is given as another directory", path)
		}
	}
}

func TestOnlyAPlainReadComesFromTheCache(t *testing.T) {
	s := newTreeStage(t)
	plain := leasedStat("top/dir/file")
	two := ReadRequest{Leased: true, Queries: slices.Repeat(plain.Queries, 2)}
	fx.Must(s.read(s.ctx, plain))
	before := s.bob.Status().LeasedReads
	fx.Must(s.read(s.ctx, ReadRequest{Queries: plain.Queries}))
	fx.Must(s.read(s.ctx, two))
	fx.Must(s.read(SealFirst(s.ctx, true), plain))
	if status := s.bob.Status(); before == 0 || status.LeasedReads != before || !status.Sealed {
		t.Errorf("%d reads were leased, and then %d; sealed is %v", before, status.LeasedReads, status.Sealed)
	}
}

func TestALockIsNoLease(t *testing.T) {
	s := newTreeStage(t)
	lock := s.takeRootLock()
	fx.Must(s.read(s.ctx, leasedStat("top/outside")))
	s.save(fx.Write("top/outside", 2))
	if r := fx.Must(s.read(s.ctx, leasedStat("top/outside"))); r.Lease != nil || r.Found[0].Entry.Content.Size != 2 {
		t.Errorf("under a lock on the root, the file has %d bytes", r.Found[0].Entry.Content.Size)
	}
	s.locked(func(d *Device) { d.leaser.recalled([]format.HoldID{lock.id()}) })
	if status := s.bob.Status(); status.Locks != 1 || lock.Remaining() == 0 || s.lease.Remaining() == 0 {
		t.Error("a node's recall of the lock has ended a hold")
	}
	s.locked(func(d *Device) { d.leaser.endLeases() })
	if lock.Remaining() == 0 {
		t.Error("the lock ended with the leases")
	}
}

func TestOnlyALiveExclusiveLeaseMakesAnOwner(t *testing.T) {
	for name, spoil := range map[string]func(*Device, *Hold){
		"it is shared":              func(_ *Device, h *Hold) { h.Kind = format.SharedLease },
		"the term is over":          func(_ *Device, h *Hold) { h.until.Store(int64(elapsed.Now())) },
		"another's hold was broken": func(d *Device, _ *Hold) { d.verifier.Head.Header.UnconfirmedAged = d.verifier.Size() + 1 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newTreeStage(t)
			if s.bob.ExclusiveLease(fx.Path("top/dir/sub")) != s.lease || s.bob.ExclusiveLease(fx.Path("top")) != nil {
				t.Fatal("the lease covers the wrong directories")
			}
			s.locked(func(d *Device) { spoil(d, s.lease) })
			if s.bob.ExclusiveLease(fx.Path("top/dir/sub")) != nil {
				t.Error("Bob may still defer writes")
			}
		})
	}
}

func TestAWiderSharedLeaseEndsNoExclusiveOne(t *testing.T) {
	s := newTreeStage(t)
	var wide *Hold
	s.locked(func(d *Device) { wide = d.leaser.newLease(format.SharedLease, fx.Path("top")) })
	s.serve(func() { fx.Must(wide.Acquire(nil)) })
	s.stopClock()
	if wide.Remaining() == 0 || s.bob.ExclusiveLease(fx.Path("top/dir")) != s.lease {
		t.Error("one of the leases is gone")
	}
}

// take has Bob ask for a hold, and returns the unordered request and its outcome to come.
func (s *stage) take(h *Hold, ranges []format.Range) (*verify.Op, <-chan format.Status) {
	outcome := make(chan format.Status, 1)
	go func() {
		status, _ := h.Acquire(ranges)
		outcome <- status
	}()
	return s.nextRenewal(), outcome
}

func (s *stage) wantTake(outcome <-chan format.Status, want format.Status) {
	s.t.Helper()
	var got format.Status
	s.serve(func() { got = <-outcome })
	if got != want {
		s.t.Errorf("the take is %q, want %q", got, want)
	}
}

func TestWhatBecomesOfATake(t *testing.T) {
	newLease := func(s *treeStage) (h *Hold) {
		s.locked(func(d *Device) { h = d.leaser.newLease(format.SharedLease, fx.Path("other")) })
		return h
	}
	t.Run("a lease that is recalled on its way is never relied on", func(t *testing.T) {
		s := newTreeStage(t)
		h := newLease(s)
		_, outcome := s.take(h, nil)
		s.locked(func(d *Device) { d.leaser.recalled([]format.HoldID{h.id()}) })
		s.wantTake(outcome, format.Void)
		if leases := s.bob.Status().Leases; leases != 1 {
			t.Errorf("Bob has %d leases", leases)
		}
	})
	t.Run("a lease that is declined is not asked for again", func(t *testing.T) {
		s := newTreeStage(t)
		op, outcome := s.take(newLease(s), nil)
		s.void(op)
		s.answer()
		s.wantTake(outcome, format.Void)
	})
	t.Run("a lock that is declined is", func(t *testing.T) {
		s := newTreeStage(t)
		op, outcome := s.take(s.bob.NewLock(format.FileLock, nil, 0, func() {}), wholeFile)
		s.void(op)
		s.answer()
		s.wantTake(outcome, format.OK)
	})
	t.Run("another hold's loss does not refuse it", func(t *testing.T) {
		s := newTreeStage(t)
		fx.Must(s.alice.Accept(s.Answer(s.alice, nil, s.Size(), nil)))
		s.alice.Aged = s.Size()
		s.save(fx.Write("top/dir/file", 2))
		s.locked(func(d *Device) { d.verifier.Aged = format.MaxHistory })
		_, outcome := s.take(s.bob.NewLock(format.FileLock, nil, 0, func() {}), wholeFile)
		s.wantTake(outcome, format.OK)
	})
}

func TestALockIsConfirmedOnlyOnceItIsRenewed(t *testing.T) {
	s := newTreeStage(t)
	lock := s.takeRootLock()
	if err := lock.AwaitValid(s.ended()); err != nil {
		t.Errorf("within its term: %v", err)
	}
	if !lock.HasID(lock.id()) || lock.HasID(s.lease.id()) {
		t.Error("the lock is mistaken for another hold")
	}
	s.awaitRenewal()
	if err := lock.AwaitValid(s.ended()); !errors.Is(err, ErrNoAnswer) {
		t.Errorf("after its term: %v", err)
	}
}

// Either could otherwise go on writing under a lock that has been given to another.
func TestCloseKeepsLocksForUpdatesAndLeaseUsersThatAreUnderWay(t *testing.T) {
	for name, begin := range map[string]func(*treeStage){
		"an update": func(s *treeStage) {
			s.lease.Release()
			s.until("the lease was dropped", func(d *Device) bool { return len(d.holder.holds) == 1 })
			s.submit(fx.Write("f", 1))
		},
		"a slow update": func(s *treeStage) {
			s.lease.Release()
			s.until("the lease was dropped", func(d *Device) bool { return len(d.holder.holds) == 1 })
			fx.Must(s.bob.Submit(s.ctx, func(*state.Policy) (Draft, error) { return Draft{Edits: &rotate}, nil }))
		},
		"a lease's user": func(s *treeStage) {
			s.locked(func(*Device) { s.lease.onEnd = func(bool) { <-s.ctx.Done() } })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTreeStage(t)
			lock := s.takeRootLock()
			begin(s)
			s.locked(func(d *Device) {
				if err := d.holder.releaseAll(s.ended()); !errors.Is(err, ErrNoAnswer) || lock.ending {
					t.Errorf("closing gave %v, and the lock's ending is %v", err, lock.ending)
				}
			})
			if _, err := s.bob.NewLock(format.RangeLock, nil, 0, func() {}).Acquire(wholeFile); !errors.Is(err, ErrClosed) {
				t.Errorf("a take while closing gave %v", err)
			}
		})
	}
}

func TestOnlyALeaseEndsForLackOfUse(t *testing.T) {
	s := newTreeStage(t)
	lock := s.takeRootLock()
	s.locked(func(d *Device) {
		s.lease.used = elapsed.Now() - 2*demand.IdleLease
		lock.used = s.lease.used
		d.leaser.endIdleLeases()
	})
	if s.lease.Remaining() > 0 || lock.Remaining() == 0 {
		t.Errorf("the lease has %v left, and the lock %v", s.lease.Remaining(), lock.Remaining())
	}
}
