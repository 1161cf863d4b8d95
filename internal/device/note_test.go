package device

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// The servers answer from below a colleague's head, and only then pass it.
func TestAQuickReadIsNeverOlderThanAFloor(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("f", 1))
	s.answer()
	s.save(fx.Write("f", 2))
	do(s.Server, s.alice, seal)
	if v := fx.Must(s.bob.Compare(s.ctx, noteOf(s.alice))); v != verify.Consistent {
		t.Fatal(v)
	}
	s.bob.gate.confirmingNotes.acquire(s.ctx) // so that the read's caller is slower than the second reply
	read := make(chan *ReadResult, 1)
	go func() {
		r, _ := s.bob.Read(s.ctx, ReadRequest{Queries: []format.Query{{Path: fx.Path("f")}}, Quick: true})
		read <- r
	}()
	id, op := s.awaitRead()
	old, _ := s.view()
	madeUp := old.Head.Header
	madeUp.Number, madeUp.Tickets = s.Size(), op.Hash
	err := s.send(&proof.Reply{
		Unvouched: []proof.Step{{Gap: s.ConsistencyPath(old.Size(), s.Size()), Header: madeUp}},
		Reads:     []proof.ReadReceipt{{ID: id, Epoch: madeUp.Number}},
		Witness:   fx.Must(s.OldState(old.Size(), s.Size(), op.Queries)).Witness,
	})
	if errors.Is(err, verify.ErrProof) {
		s.OrderOps(op)
		s.answer()
	} else {
		passing := s.Answer(old, nil, s.Size(), nil)
		passing.Unvouched = []proof.Step{{Header: madeUp}}
		s.send(passing)
	}
	s.bob.gate.confirmingNotes.release()
	var r *ReadResult
	s.serve(func() { r = <-read }) // its seal
	if r == nil || r.Found[0].Entry.Content.Size != 2 {
		t.Errorf("after a note that covers version 2, the read gave %+v", r)
	}
}

func TestANoteFromABranchThatLostIsNotConsistent(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("f", 1))
	s.answer()
	lost, colleague := s.Fork(s.Size()), team.Client(carol)
	defer lost.Close()
	do(lost, colleague, fx.Update(team.Policy, fx.Write("f", 2)))
	colleague.Finish()

	settings := team.Policy.Settings
	settings.Generation, settings.Resume = 1, s.Head(s.Size())
	s.amend(format.Edits{Settings: &settings})
	s.serve(func() {
		if v, err := s.bob.Compare(s.ctx, noteOf(colleague)); v != verify.Unproven || !errors.Is(err, verify.ErrStaleNote) {
			t.Errorf("got %v, %v", v, err)
		}
	})
}

// The journal holds only so many structures, and an outage can be long.
func TestSealsDoNotPileUpWhileTheServersAreAway(t *testing.T) {
	t.Run("notes", func(t *testing.T) {
		s := newStage(t)
		s.save(fx.Write("f", 1))
		for range 5 {
			s.bob.Compare(s.ended(), noteOf(s.alice))
		}
		if n := len(s.pending()); n != 1 {
			t.Errorf("%d seals wait", n)
		}
		s.serve(func() {
			if v, err := s.bob.ProveNotes(s.ctx); v != verify.Consistent {
				t.Errorf("got %v, %v", v, err)
			}
		})
	})
	t.Run("restarts", func(t *testing.T) {
		s := newStage(t)
		fx.Must(s.wait(s.submit(fx.Write("f", 1))))
		for range 5 {
			s.bob.Close(s.ended())
			s.bob = fx.Must(Open(s.bob.config))
		}
		if n := len(s.pending()); n > 1 {
			t.Errorf("%d seals wait", n)
		}
		s.serve(func() { s.bob.Note(s.ctx) })
		if !s.bob.Status().Sealed {
			t.Error("the earlier run's seal did not do")
		}
	})
}
