package device

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// The servers answer from below a colleague's head, on a branch of their own.
func TestAReadIsNeverOlderThanAFloor(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("f", 1))
	s.answer()
	branch := s.Fork(s.Size())
	s.save(fx.Write("f", 2))
	do(s.Server, s.alice, seal)
	if v := fx.Must(s.bob.Compare(s.ctx, noteOf(s.alice))); v != verify.Consistent {
		t.Fatal(v)
	}
	for branch.Size() < s.Size() {
		branch.Order(nil)
	}
	s.Close()
	s.Server = branch
	if r, err := s.read(s.ctx, leasedStat("f")); !errors.Is(err, ErrTampering) {
		t.Errorf("after a note that covers version 2, the read gave %+v, and %v", r, err)
	}
}

func TestANoteFromABranchThatLostIsNotConsistent(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("f", 1))
	fx.Must(s.read(s.ctx, leasedStat("f")))
	s.Release(s.bob.releaser.signer()()) // so that only the servers can settle it
	lost, colleague := s.Fork(s.Size()), team.Client(carol)
	defer lost.Close()
	do(lost, colleague, fx.Update(team.Policy, fx.Write("f", 2)))
	colleague.Finish()

	settings := team.Policy.Settings
	settings.Generation, settings.Resume = 1, s.History.Head(s.Size())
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
			s.bob.ProveNotes(s.ended())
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
