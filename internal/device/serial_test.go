package device

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// protectedStage has a protected directory, keys, in which Bob writes.
func protectedStage(t *testing.T) *stage {
	t.Parallel()
	s := newStage(t)
	s.save(fx.Do(format.MakeDir, "keys"), fx.Write("original", 1))
	s.amend(fx.Protect("keys", 1))
	s.answer()
	return s
}

// awaitWrite serves Bob until he has signed an update with changes, and leaves that unordered.
func (s *stage) awaitWrite() *verify.Op {
	return s.awaitSigned(func(op *verify.Op) bool { return len(op.Update.Changes) > 0 })
}

// submitSlowly puts an update into the slow lane, behind one that the servers refuse.
func (s *stage) submitSlowly(changes ...format.Change) *PendingUpdate {
	s.submit(fx.Do(format.Remove, "keys/absent"))
	return s.submit(changes...)
}

func TestAVoidUpdateOfTheSlowLaneStopsThoseBehindIt(t *testing.T) {
	s := protectedStage(t)
	copying := s.submitSlowly(fx.Write("copy", 1))
	deleting := s.submit(fx.Do(format.Remove, "original"))
	s.void(s.awaitWrite())
	s.answer()
	s.wantOriginalKept(copying, deleting)
}

func TestNoUpdateIsTakenUntilALossHasBeenSeen(t *testing.T) {
	s := newStage(t)
	lost := s.submit(fx.Write("copy", 1))
	s.void(s.pending()[0])
	s.answer()
	if err := s.trySubmit(fx.Write("next", 1)); !errors.Is(err, ErrNotSaved) {
		t.Errorf("before its caller knows: %v", err)
	}
	s.wait(lost)
	s.wantSaved(s.submit(fx.Write("next", 1)))
}

func TestTheSlowLaneMakesAnUpdateAgainForNewKeys(t *testing.T) {
	s := protectedStage(t)
	writing := s.submitSlowly(fx.Write("f", 1))
	s.awaitWrite()
	s.amend(rotate)
	s.wantSaved(writing)
}

func TestTheSlowLaneWaitsForEarlierUpdates(t *testing.T) {
	s := protectedStage(t)
	copying := s.submit(fx.Write("copy", 1))
	first := s.pending()[0]
	deleting := s.submit(fx.Do(format.Check, "copy"), fx.Write("keys/f", 1))
	// A rehearsal that came now would find no copy.
	for range 50 {
		s.until("a moment passed", func(d *Device) bool {
			if len(d.reader.reads) > 0 {
				t.Fatal("the second update is rehearsed before the first is settled")
			}
			return true
		})
	}
	s.OrderOps(first)
	s.answer()
	s.wantSaved(copying, deleting)
}

// The outcome in the reply rests on vouches, and only the chain does not.
func TestALinkIsNotSavedUntilItIsSeenInTheChain(t *testing.T) {
	s := protectedStage(t)
	writing := s.submit(fx.Write("keys/f", 1))
	s.OrderOps(s.awaitLink())
	s.answer()
	s.until("the update went on", func(d *Device) bool { return len(d.reader.reads) > 0 || writing.finished })
	if _, err := writing.Wait(s.ended()); !errors.Is(err, ErrMayApply) {
		t.Fatalf("with no answer about the chain: %v", err)
	}
	if _, read := s.awaitRead(); read.Queries[0].Kind != format.ChainLinks {
		t.Errorf("Bob asks %+v", read.Queries)
	}
}

func TestOnlyASignedUpdateOfTheSlowLaneMayApply(t *testing.T) {
	s := protectedStage(t)
	signed := s.submit(fx.Write("keys/f", 1))
	waiting := s.submit(fx.Write("keys/g", 1))
	s.awaitLink()
	s.locked(func(d *Device) { d.failAll(ErrTampering) })
	if _, err := s.wait(signed); !errors.Is(err, ErrMayApply) {
		t.Errorf("the signed update gave %v", err)
	}
	if _, err := s.wait(waiting); err == nil || errors.Is(err, ErrMayApply) {
		t.Errorf("the one behind it gave %v", err)
	}
	s.serve(func() { s.until("the lane was empty", func(d *Device) bool { return !d.lane.serialRunning }) })
	if s.exists("keys/g") {
		t.Error("an update was saved after its caller was told that it failed")
	}
}

// Its caller has been told for certain that it was not saved.
func TestAnUpdateThatFailedDuringItsTurnIsNotSigned(t *testing.T) {
	s := protectedStage(t)
	writing := s.submit(fx.Write("keys/f", 1))
	s.awaitSigned(func(op *verify.Op) bool { return op.Update.Reserve != nil })
	s.locked(func(d *Device) { d.failAll(ErrTampering) })
	s.serve(func() { s.until("the lane was empty", func(d *Device) bool { return !d.lane.serialRunning }) })
	if _, err := s.wait(writing); err == nil || errors.Is(err, ErrMayApply) || s.exists("keys/f") {
		t.Errorf("it gave %v, and saved is %v", err, s.exists("keys/f"))
	}
}

func TestNoSealTakesTheCounterBetweenAnAnnouncementAndItsLink(t *testing.T) {
	s := protectedStage(t)
	s.submit(fx.Write("keys/f", 1))
	s.awaitSigned(func(op *verify.Op) bool { return op.Update.Reserve != nil })
	s.locked(func(d *Device) {
		d.verifier.FinishedSize++
		d.verifier.SealedSize = d.verifier.FinishedSize - 1
		before := d.verifier.NextCounter()
		d.sealer.sealSoon()
		if d.verifier.NextCounter() != before {
			t.Error("a seal took the link's counter")
		}
		d.verifier.FinishedSize--
	})
}

func TestNothingIsRehearsedUnderKeysThatTurnOutOutdated(t *testing.T) {
	s := protectedStage(t)
	s.amend(rotate)
	writing := s.submit(fx.Write("keys/f", 1))
	_, confirming := s.awaitRead()
	s.OrderOps(confirming)
	s.answer()
	if _, read := s.awaitRead(); read.Queries[0].Update.KeyVersion != s.alice.Policy.KeyVersion {
		t.Error("the servers are shown an update under the old keys")
	}
	s.wantSaved(writing)
}

func TestALinkThatLostItsCounterLongAgoIsMadeAgain(t *testing.T) {
	s := protectedStage(t)
	making := s.submit(fx.Do(format.MakeDir, "keys/a"))
	s.awaitLink()
	twin := s.twin()
	twin.Pending = nil
	s.workOn(twin)
	for range firstReservationEpochs {
		s.Order(nil)
	}
	for c, _ := s.view(); c.Size() < s.Size(); c, _ = s.view() {
		c.Pending = nil
		fx.Must(0, s.send(s.Answer(c, nil, s.Size(), nil)))
	}
	s.expire()
	s.wantSaved(making)
	if !s.exists("keys/a") {
		t.Error("it was called saved, and is not there")
	}
}

func TestTheSlowLaneDoesNotRepeatAnUpdateWhoseOutcomeIsUnknown(t *testing.T) {
	s := protectedStage(t)
	writing := s.submitSlowly(fx.Write("f", 1))
	s.OrderOps(s.awaitWrite())
	s.workOn(s.twin())
	s.expire()
	if _, err := s.wait(writing); !errors.Is(err, ErrOutcomeUnknown) {
		t.Error(err)
	}
}

// Its caller may have done the same again, or moved on.
func TestAnUpdateThatWasGivenUpOnIsNotSignedAgain(t *testing.T) {
	s := newStage(t)
	twin := s.twin()
	s.submit(fx.Write("f", 1))
	s.locked(func(d *Device) { d.failAll(ErrTampering) })
	s.workOn(twin)
	s.answer()
	if n := s.bob.Unsettled(); n > 0 {
		t.Errorf("%d updates are signed", n)
	}
}

func TestUpdatesInFlightAreBounded(t *testing.T) {
	for name, c := range map[string]struct{ window, block, fit int }{
		"by their number": {2, 0, 2},
		"by their bytes":  {64, 60 << 10, 63},
	} {
		s := newStage(t)
		s.bob.config.Window = c.window
		draft := Draft{Changes: []format.Change{fx.Write("f", 1)}}
		for range 16 {
			draft.Blocks = append(draft.Blocks, make([]byte, c.block))
		}
		taken := 0
		for ; taken <= c.fit; taken++ {
			if _, err := s.bob.Submit(s.ended(), func(*state.Policy) (Draft, error) { return draft, nil }); err != nil {
				break
			}
		}
		if taken == 0 || taken > c.fit {
			t.Errorf("%s: %d were taken", name, taken)
		}
	}
}

// What a link signs depends on the counter of its update.
func TestALinkIsRehearsedAgainIfASealTakesItsCounter(t *testing.T) {
	s := protectedStage(t)
	fx.Must(s.read(s.ctx, leasedStat(""))) // so that the next read is the rehearsal
	writing := s.submit(fx.Write("keys/f", 1))
	s.awaitRead()
	s.locked(func(d *Device) { d.pipeline.signCounted(seal, new(Draft)) })
	s.wantSaved(writing)
}

func TestAnUpdateWhoseAnnouncementIsVoidIsNotSaved(t *testing.T) {
	s := protectedStage(t)
	writing := s.submit(fx.Write("keys/f", 1))
	announcement := s.awaitSigned(func(op *verify.Op) bool { return op.Update.Reserve != nil })
	if n := s.bob.Unsettled(); n > 0 {
		t.Errorf("%d updates are said to be signed", n)
	}
	s.void(announcement)
	s.answer()
	if _, err := s.wait(writing); !errors.Is(err, ErrNotSaved) {
		t.Error(err)
	}
}

// A failure drops the copy, which waits for an earlier update. The removal must not go ahead without it.
func TestNoUpdateIsTakenUntilADroppedOneHasBeenSeen(t *testing.T) {
	s := protectedStage(t)
	s.submit(fx.Write("earlier", 1))
	copying := s.submit(fx.Write("keys/copy", 1))
	s.locked(func(d *Device) { d.failAll(ErrTampering) })
	s.answerFirstRequest(false)
	s.until("the slow lane was empty", func(d *Device) bool { return !d.lane.serialRunning })
	remove := func(*state.Policy) (Draft, error) {
		return Draft{Changes: []format.Change{fx.Do(format.Remove, "original")}}, nil
	}
	if _, err := s.bob.Submit(s.ctx, remove); !errors.Is(err, ErrNotSaved) {
		t.Fatalf("before the copy's caller knew, the removal gave %v", err)
	}
	if _, err := copying.Wait(s.ctx); !errors.Is(err, ErrTampering) || errors.Is(err, ErrMayApply) {
		t.Errorf("the copy gave %v", err)
	}
	s.wantSaved(fx.Must(s.bob.Submit(s.ctx, remove)))
}

// All calls fail at the first moment at which the lane has the outcome and has let go of the mutex.
func TestAFailureDoesNotReplaceTheOutcomeOfASavedUpdate(t *testing.T) {
	s := protectedStage(t)
	draft := Draft{Changes: []format.Change{fx.Write("keys/release", 1)}}
	p := &PendingUpdate{device: s.bob, draft: draft, policy: s.bob.KnownPolicy(), done: make(chan struct{})}
	s.locked(func(d *Device) { d.lane.serial = []*PendingUpdate{p} })
	s.serve(func() {
		for err := errAgain; err == errAgain; {
			_, err = s.bob.lane.attempt(p)
		}
	})
	s.locked(func(d *Device) {
		d.failAll(ErrTampering)
		d.lane.serial = nil
	})
	s.wantSaved(p)
}
