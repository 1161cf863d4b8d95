package device

import (
	"errors"
	"os"
	"runtime"
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// twin returns a copy of Bob's home as it is now, with what is in its journal.
func (s *stage) twin() *verify.Client {
	c, _ := s.view()
	c.Key = team.Keys[bob]
	return c
}

// expire has the servers forget the whole history so far. Bob follows the head,
// but hears nothing of his pending structures.
func (s *stage) expire() {
	s.t.Helper()
	unpaced := func() error { return nil }
	s.Order(nil)
	fx.Must(0, s.Saver.Checkpoint(unpaced))
	c, _ := s.view()
	c.Pending = nil
	fx.Must(0, s.send(s.Answer(c, nil, s.Size(), nil)))
	s.Limit(epoch.Limits{Horizon: s.Size()})
	fx.Must(0, s.Saver.Checkpoint(unpaced))
	fx.Must(s.Pruner.Prune(unpaced))
	s.Restart()
}

// workOn has a twin make two seals, each after the result of the one before.
func (s *stage) workOn(twin *verify.Client) {
	do(s.Server, twin, seal)
	do(s.Server, twin, seal)
}

func (s *stage) wantSaved(updates ...*PendingUpdate) {
	s.t.Helper()
	var last uint64
	for i, p := range updates {
		saved, err := s.wait(p)
		if err != nil || saved.Result.Status != format.OK || saved.Place <= last {
			s.t.Fatalf("update %d: %+v, %v", i, saved, err)
		}
		last = saved.Place
	}
}

func TestUpdatesThatLostTheirCountersAreSavedOnceAndInOrder(t *testing.T) {
	s := newStage(t)
	twin := s.twin()
	first := s.submit(fx.Do(format.MakeDir, "a"))
	second := s.submit(fx.Move("a", "b"))
	third := s.submit(fx.Move("b", "c"))
	s.workOn(twin)
	s.wantSaved(first, second, third)
}

func TestAnUpdateThatLostItsCounterDoesNotOutliveAVoidOne(t *testing.T) {
	s := moveStage(t)
	copying := s.submit(fx.Write("copy", 1))
	twin := s.twin()
	deleting := s.submit(fx.Do(format.Remove, "original"))
	s.void(s.pending()[0])
	s.workOn(twin)
	s.wantOriginalKept(copying, deleting)
}

func TestAnUpdateThatATwinSentIsNotRepeated(t *testing.T) {
	s := newStage(t)
	making := s.submit(fx.Do(format.MakeDir, "a"))
	twin := s.twin()
	moving := s.submit(fx.Move("a", "b"))
	s.OrderOps(twin.Pending...)
	s.workOn(twin)
	s.wantSaved(making, moving)
}

// The run that signed it may be alive in another copy, and will then sign it again.
func TestAnUpdateFromTheJournalIsNotSignedAgain(t *testing.T) {
	s := newStage(t)
	third := s.twin()
	s.submit(fx.Do(format.MakeDir, "inherited"))
	s.bob.Close(s.ended())
	s.bob = fx.Must(Open(s.bob.config))
	own := s.submit(fx.Do(format.MakeDir, "own"))
	s.workOn(third)
	s.wantSaved(own)
	if s.exists("inherited") {
		t.Error("the update was signed again")
	}
}

func TestASavedUpdateWhoseEpochHasExpiredIsNotCalledNotSaved(t *testing.T) {
	s := newStage(t)
	saved := s.submit(fx.Write("f", 1))
	twin := s.twin()
	follower := s.submit(fx.Do(format.Remove, "f"))
	s.OrderOps(twin.Pending...)
	do(s.Server, twin, seal)
	s.expire()
	if _, err := s.wait(saved); errors.Is(err, ErrNotSaved) || !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, ErrMayApply) {
		t.Errorf("the saved update gave %v", err)
	}
	if _, err := s.wait(follower); !errors.Is(err, ErrNotSaved) || !s.exists("f") {
		t.Errorf("the update after it gave %v", err)
	}
}

// Pruning keeps the second update, which is Bob's own and so displaces nothing.
func TestAnExpiredUpdateBeforeAKeptOneAccusesNobody(t *testing.T) {
	s := newStage(t)
	updates := []*PendingUpdate{s.submit(fx.Write("f", 1)), s.submit(fx.Write("g", 1))}
	twin := s.twin()
	s.OrderOps(twin.Pending[0])
	fx.Must(twin.Accept(s.Answer(twin, nil, s.Size(), nil)))
	twin.SignCounted(seal)
	s.OrderOps(twin.Pending...)
	s.expire()
	for _, p := range updates {
		if _, err := s.wait(p); !errors.Is(err, ErrOutcomeUnknown) {
			t.Error(err)
		}
	}
}

func TestANewUpdateIsSavedThoughItsCounterWasUsedLongAgo(t *testing.T) {
	s := newStage(t)
	twin := s.twin()
	s.workOn(twin)
	s.workOn(twin)
	s.expire()
	s.wantSaved(s.submit(fx.Do(format.MakeDir, "a")))
}

// awaitLink serves Bob until he has signed a link, and leaves that unordered.
func (s *stage) awaitLink() *verify.Op {
	return s.awaitSigned(func(op *verify.Op) bool { return op.Update.Link != nil })
}

// awaitSigned is awaitLink for any counted structure.
func (s *stage) awaitSigned(wanted func(*verify.Op) bool) *verify.Op {
	for s.ctx.Err() == nil {
		c, reads := s.view()
		for _, op := range c.Pending {
			if wanted(op) {
				return op
			}
			s.OrderOps(op)
		}
		for _, op := range reads {
			s.OrderOps(op)
		}
		s.answer()
		runtime.Gosched()
	}
	s.t.Fatal("no such structure came")
	return nil
}

func TestALinkWhoseEpochHasExpiredIsFoundInItsChain(t *testing.T) {
	s := newStage(t)
	s.save(fx.Do(format.MakeDir, "keys"))
	s.amend(fx.Protect("keys", 1))
	s.answer()
	making := s.submit(fx.Do(format.MakeDir, "keys/a"))
	s.OrderOps(s.awaitLink())
	s.workOn(s.twin())
	s.expire()
	s.wantSaved(making)
}

// A home that is opened again cannot be told from one whose disk was rolled back.
func TestEachRunThatSignsNamesItselfOnce(t *testing.T) {
	s := newStage(t)
	for run := range 3 {
		s.bob.Compare(s.ended(), noteOf(s.alice))
		s.restart() // after a run that has signed nothing
		saving := s.submit(fx.Write("f", 1))
		first := s.pending()[0]
		s.wantSaved(saving)
		s.wantSaved(s.submit(fx.Write("f", 2)))
		s.restart()
		note := s.bob.verifier.Note(team.Policy.FS)
		if !first.Declares || note.Copy != format.CopyIDOf(first.Hash) {
			t.Errorf("run %d began with %x, and its note is of copy %x", run, first.Hash, note.Copy)
		}
		if note.Copies.Of(bob) != format.CopyIDOf(s.bob.verifier.Last) {
			t.Errorf("the table %x lacks the last structure of run %d", note.Copies, run)
		}
	}
}

func TestOnlyTheFirstStructureOfACopiedHomeIsNoDeclaration(t *testing.T) {
	s := newStage(t)
	s.wantSaved(s.submit(fx.Write("f", 1)))
	dir := s.bob.config.Dir
	s.bob.Close(s.ended())
	fx.Must(0, os.Rename(dir, dir+".old"))
	fx.Must(0, os.CopyFS(dir, os.DirFS(dir+".old")))
	s.restart()
	s.bob.Compare(s.ended(), noteOf(s.alice))
	s.restart() // after a run that has written the journal anew, and signed nothing
	for _, declares := range []bool{false, true} {
		saving := s.submit(fx.Write("f", 2))
		if first := s.pending()[0]; first.Declares != declares {
			t.Errorf("structure %d declares: %v", first.Counter, first.Declares)
		}
		s.wantSaved(saving)
		s.restart()
	}
}

// A removal leaves no stamp behind, so two copies that make the same one at the
// same head sign the same link.
func TestTwoCopiesThatRemoveOneProtectedFileRaiseNoAlarm(t *testing.T) {
	s := newStage(t)
	s.save(fx.Do(format.MakeDir, "keys"))
	s.amend(fx.Protect("keys", 1))
	s.answer()
	s.wantSaved(s.submit(fx.Write("keys/a", 1)))
	twin := s.twin()
	removal := fx.Do(format.Remove, "keys/a")
	removing := s.submit(removal)

	// Bob gets the turn, but hears of it only when it has lapsed and the twin has one.
	s.OrderOps(s.awaitSigned(func(op *verify.Op) bool { return op.Update.Reserve != nil }))
	for range firstReservationEpochs {
		s.Order(nil)
	}
	twin.SignCounted(seal)
	for twin.Size() < s.Size() || len(twin.Pending) > 0 {
		fx.Must(twin.Accept(s.Answer(twin, nil, s.Size(), nil)))
	}
	do(s.Server, twin, fx.Announce(twin.Policy, 2, firstReservationEpochs))
	for c, _ := s.view(); c.Size() < s.Size(); c, _ = s.view() {
		c.Pending = nil
		fx.Must(0, s.send(s.Answer(c, nil, s.Size(), nil)))
	}
	s.answer()
	for s.ctx.Err() == nil { // until Bob has signed a link, or begun again
		if c, reads := s.view(); len(c.Pending)+len(reads) > 0 {
			break
		}
		runtime.Gosched()
	}

	update := fx.Update(twin.Policy, removal)
	tip := s.History.Tip().State.Query(new(merkle.Walk), &format.Query{Path: fx.Path("keys")}).Tip
	update.Update.Link = team.Link(bob, 1, tip, format.Hash{}, twin.Head.Head())
	do(s.Server, twin, update)
	if s.exists("keys/a") {
		t.Fatal("the twin did not remove the file")
	}
	if saved, err := s.wait(removing); err != nil || saved.Result.Status != format.NotFound {
		t.Errorf("Bob's removal gives %v: %v", saved.Result.Status, err)
	}
}

// An entry that lingered would speak for a copy that another may have replaced since.
func TestTheJournalForgetsWhatLeavesTheTableOfCopies(t *testing.T) {
	s := newStage(t)
	s.wantSaved(s.submit(fx.Write("f", 1)))
	s.bob.mu.Lock()
	defer s.bob.mu.Unlock()
	memory := s.bob.verifier.DurableState
	memory.Copies = format.CopyTable{{Device: carol, Copy: format.CopyID{1}}}
	memory.VectorCheckpoint.Vector.Add(format.DeclarationsSlot, 1)
	s.Order(nil)
	memory.VectorCheckpoint.Checkpoint = s.Signed(s.Size())
	fx.Must(0, s.bob.journal.write(journalEntry{}, &memory, nil))
	_, onDisk, _, err := openJournal(s.bob.config.Dir)
	if err != nil || !slices.Equal(onDisk.Copies, memory.Copies) {
		t.Errorf("the journal gives the table %x: %v", onDisk.Copies, err)
	}
}

// If each read is sealed, a copy that only reads uses up counters too.
func TestACopyThatOnlyReadsYieldsToItsTwin(t *testing.T) {
	s := newStage(t)
	s.bob.config.SealAlways = true
	s.serve(func() { fx.Must(s.bob.Read(s.ctx, leasedStat("f"))) })
	fx.Must(s.read(SealFirst(s.ctx, false), leasedStat("f")))
	s.locked(func(d *Device) {
		d.pipeline.yieldFor = maxYield
		d.pipeline.yield()
		if !d.pipeline.yielding {
			t.Fatal("the device does not yield")
		}
		if err := d.gate.markFinished(); err != nil {
			t.Fatal(err)
		}
		d.sealer.unsealedSince = time.Now().Add(time.Hour) // so that no seal comes due, however slow the machine
		d.sealer.sealSoon()
		if d.verifier.Sealed() || len(d.pipeline.inFlight) > 0 {
			t.Error("the device seals while it yields")
		}
		d.sealer.unsealedSince = time.Now().Add(-d.sealer.sealAfter)
		d.sealer.sealSoon()
		if len(d.pipeline.inFlight) == 0 {
			t.Error("the device holds back a seal that is due")
		}
	})
}

func TestAnUpdateIsSavedThoughATwinTookTheCounterOfItsMoveInTheQueue(t *testing.T) {
	s := newStage(t)
	s.save(fx.Do(format.MakeDir, "keys"))
	s.amend(fx.Protect("keys", 0, 1))
	moveAlice := func(move format.QueueMove) {
		moving := fx.Announce(s.alice.Policy, 0, 0)
		moving.Update.Reserve.Move = move
		do(s.Server, s.alice, moving)
	}
	moveAlice(format.JoinQueue)
	s.answer()
	making := s.submit(fx.Do(format.MakeDir, "keys/a"))
	s.awaitSigned(func(op *verify.Op) bool { return op.Update.Reserve != nil })
	twin := s.twin()
	twin.Pending = nil
	s.workOn(twin)
	moveAlice(format.LeaveQueue)
	s.wantSaved(making)
}
