package device

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// moveStage has a file, which Bob will copy and then delete.
func moveStage(t *testing.T) *stage {
	s := newStage(t)
	s.save(fx.Write("original", 1))
	return s
}

func (s *stage) wantOriginalKept(copying, deleting *PendingUpdate) {
	s.t.Helper()
	if _, err := s.wait(copying); err == nil || s.exists("copy") {
		s.t.Fatal("the copy was saved")
	}
	if _, err := s.wait(deleting); !errors.Is(err, ErrNotSaved) || !s.exists("original") {
		s.t.Fatalf("the copy was lost, and deleting the original gave %v", err)
	}
}

func TestASavesOutcomeTakesOneEntryOfTheJournal(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("first", 1))
	p := s.submit(fx.Write("second", 1))
	before := s.bob.journal.entries()
	saved := fx.Must(s.wait(p))
	if added := s.bob.journal.entries() - before; added != 1 {
		t.Errorf("it took %d", added)
	}
	if onDisk := s.afterPowerCut(); onDisk.FinishedSize < saved.Size {
		t.Errorf("a save at size %d left %d on disk", saved.Size, onDisk.FinishedSize)
	}
}

func TestNewKeysReviveNoUpdateThatFollowedALostOne(t *testing.T) {
	s := moveStage(t)
	copying, deleting := s.submit(fx.Write("copy", 1)), s.submit(fx.Do(format.Remove, "original"))
	s.void(s.pending()[0])
	s.answer()
	s.amend(rotate)
	s.wantOriginalKept(copying, deleting)
}

func TestAnUpdateThatCannotBeMadeAgainStopsTheNext(t *testing.T) {
	s := moveStage(t)
	copying := fx.Must(s.bob.Submit(s.ctx, func(p *state.Policy) (Draft, error) {
		if p.Number > 0 {
			return Draft{}, ErrNoAnswer // the servers withhold the new key, this once
		}
		return Draft{Changes: []format.Change{fx.Write("copy", 1)}}, nil
	}))
	deleting := s.submit(fx.Do(format.Remove, "original"))
	s.amend(rotate)
	s.wantOriginalKept(copying, deleting)
}

func TestUpdatesKeepTheirOrderWhenThePolicyChangesUnderThem(t *testing.T) {
	for name, edits := range map[string]format.Edits{"new keys": rotate, "protection": fx.Protect("keys", 1)} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			s.save(fx.Do(format.MakeDir, "keys"))
			first, second := s.submit(fx.Write("keys/release", 1)), s.submit(fx.Write("announcement", 1))
			s.amend(edits)
			a, b := fx.Must(s.wait(first)), fx.Must(s.wait(second))
			if a.Result.Status != format.OK || b.Result.Status != format.OK || a.Place > b.Place {
				t.Errorf("the first is %v in epoch %d, and the second %v in epoch %d", a.Result.Status, a.Size, b.Result.Status, b.Size)
			}
		})
	}
}

// Apply refuses it, but vouchers could say otherwise, so the device asks none.
func TestAMoveIntoAProtectedDirectoryRestsOnNoVouch(t *testing.T) {
	s := moveStage(t)
	s.save(fx.Do(format.MakeDir, "keys"))
	s.amend(fx.Protect("keys", 1))
	s.answer()
	moving := s.submit(fx.Move("original", "keys/release"))
	if s.bob.Unsettled() > 0 {
		t.Error("the move was signed without a link")
	}
	if saved := fx.Must(s.wait(moving)); saved.Result.Status != format.CrossZone {
		t.Error(saved.Result.Status)
	}
}
