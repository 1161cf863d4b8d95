package prune_test

import (
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

func TestBackdatedMarksExpireOnlyWhatAMajorityFindsOld(t *testing.T) {
	team := fx.NewTeam(0)
	s := team.Server()
	defer func() { s.Close() }() // a restart replaces the ledger
	admin := team.Client(0)
	count := func(x format.Structure) {
		fx.Must(admin.Accept(s.Answer(admin, nil, s.Size(), nil)))
		s.OrderOps(admin.SignCounted(x))
	}
	settings := team.Policy.Settings
	settings.Retention = 3600
	more := []format.Node{{ID: 1, Key: format.PublicKey{1}}, {ID: 2, Key: format.PublicKey{2}}}
	count(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(team.Policy, 0, format.Edits{Settings: &settings, Nodes: more})})
	for range 6 {
		count(format.Structure{Op: format.OpSeal, SealedAt: 1})
	}
	nothing := func() error { return nil }
	for _, step := range []struct {
		vote    epoch.AgeVote
		horizon uint64
		date    int64
	}{
		{epoch.AgeVote{Node: 0, Old: 8, Date: 900}, 0, 0},
		{epoch.AgeVote{Node: 0, Old: 8, Date: 900}, 0, 0}, // a node counts once
		{epoch.AgeVote{Node: 7, Old: 8, Date: 900}, 0, 0}, // and a stranger never
		{epoch.AgeVote{Node: 1, Old: 5, Date: 100}, 4, 100},
		{epoch.AgeVote{Node: 2, Old: 7, Date: 200}, 6, 200},
		{epoch.AgeVote{Node: 0, Old: 8, Date: 150}, 6, 150}, // its clock was mended
	} {
		s.Vote(step.vote)
		if err := s.Saver.Checkpoint(nothing); err != nil {
			t.Fatal(err)
		}
		s.Restart()
		limits := fx.Must(s.Pruner.FindHorizon(time.Now(), nothing))
		_, date := s.History.AgreedAge()
		if limits.Horizon != step.horizon || date.UnixNano() != step.date {
			t.Errorf("after %+v the horizon is %d and the date %d", step.vote, limits.Horizon, date.UnixNano())
		}
	}
}

// Seals date later epochs. A view holds its ticket, so none that is older has been taken since its epoch was new.
func TestAStateThatWasLatelyGivenOutAsThePresentDoesNotExpire(t *testing.T) {
	team := fx.NewTeam(0)
	s := team.Server()
	defer s.Close()
	admin := team.Client(0)
	count := func(x format.Structure) *epoch.Epoch {
		fx.Must(admin.Accept(s.Answer(admin, nil, s.Size(), nil)))
		return s.OrderOps(admin.SignCounted(x))
	}
	settings := team.Policy.Settings
	settings.Retention = 3600
	count(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(team.Policy, 0, format.Edits{Settings: &settings})})
	seal := format.Structure{Op: format.OpSeal, SealedAt: 1}
	present := count(seal).Size()
	for range 4 {
		count(seal)
	}
	old := s.Size()
	count(seal)
	horizonOnceOld := func(size uint64) uint64 {
		s.Vote(epoch.AgeVote{Old: size, Date: 900})
		nothing := func() error { return nil }
		if err := s.Saver.Checkpoint(nothing); err != nil {
			t.Fatal(err)
		}
		return fx.Must(s.Pruner.FindHorizon(time.Now(), nothing)).Horizon
	}
	if horizon := horizonOnceOld(present); horizon == 0 || horizon > present {
		t.Errorf("the horizon is %d, and a view of size %d was taken less than a period ago", horizon, present)
	}
	if horizon := horizonOnceOld(s.Size()); horizon != old {
		t.Errorf("a period later, the horizon is %d and not %d", horizon, old)
	}
}
