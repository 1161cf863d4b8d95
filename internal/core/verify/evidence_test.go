package verify_test

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func fromGenesis() *verify.Replayer {
	return &verify.Replayer{Header: state.Genesis(team.Policy), Policy: team.Policy}
}

// A node that sends an auditor false epochs that nobody signed frames nobody.
func TestAuditTakesOnlyTheSignedHistory(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.save(a, fx.Write("f", 1))
	s.save(a, fx.Write("f", 2))
	signed, epochs := s.Signed(3), []proof.Epoch{*sent(fx.Must(s.Past.Replay(1)))}
	if err := fromGenesis().Audit(epochs, s.History.ConsistencyProof(2, 3), &signed); err != nil {
		t.Fatal(err)
	}
	wantProofError(t, fromGenesis().Audit(nil, s.History.ConsistencyProof(1, 3), &signed))
	blind := []proof.Epoch{{Header: epochs[0].Header}}
	wantProofError(t, fromGenesis().Audit(blind, s.History.ConsistencyProof(2, 3), &signed))
	epochs[0].Header.Files[0]++
	wantProofError(t, fromGenesis().Audit(epochs, s.History.ConsistencyProof(2, 3), &signed))
	made := &proof.Consistency{Frontier: s.History.Frontier(1), After: s.History.ConsistencyPath(2, 3)}
	made.Append(&epochs[0].Header)
	wantProofError(t, fromGenesis().Audit(epochs, made, &signed))
}

func TestEvidenceNamesOnlyThoseWhoSigned(t *testing.T) {
	s := newScene(t)
	s.save(team.Client(alice), fx.Write("f", 1))
	epochs := []proof.Epoch{*sent(fx.Must(s.Past.Replay(1)))}
	epochs[0].Header.Files[0]++
	line, next := s.History.Frontier(1), format.Header{Number: 2}
	line.Append(&epochs[0].Header)
	signed, ahead := format.Checkpoint{Before: line, Header: next}, []format.Hash{next.Leaf()}
	signed.Signature = signHead(signed.Head(), 0)
	alarm, ok := errors.AsType[*verify.Alarm](fromGenesis().Audit(epochs, &proof.Consistency{Frontier: line, After: ahead}, &signed))
	if !ok {
		t.Fatal("no alarm")
	}
	later := format.Vouch{Device: oscar, Base: 2, Size: 3}
	later.Signature = team.Keys[oscar].Sign(later.Claim(fs, signed.Head().Root))
	alarm.Amendments = []format.Amendment{team.Genesis.Amendment}
	alarm.Evidence.FalseEpoch.Vouches = []proof.VouchProof{
		{Vouch: team.Vouch(mallory, line.Head())},
		{Vouch: later, After: ahead},
		{Vouch: team.Vouch(bob, s.History.Head(2))},   // for the true history
		{Vouch: team.Vouch(alice, s.History.Head(1))}, // for what came before
		{Vouch: format.Vouch{Device: 99, Size: 2}},
		{Vouch: team.Vouch(mallory2, line.Head()), After: ahead},
		{Vouch: team.Vouch(mallory2, format.Head{Size: 9, Root: line.Head().Root})},
	}
	if _, err := alarm.Check(); err != nil {
		t.Fatal(err)
	}
	// Parts that prove nothing do not change what is said to be proved.
	alarm.Evidence.Split, alarm.Evidence.HeadConflict = new(verify.Split), new(verify.HeadConflict)
	f, err := sent(alarm).Check()
	if err != nil || f.Policy.FS != fs || len(f.Nodes) != 1 || !slices.Equal(f.Liars, []format.DeviceID{mallory}) || !slices.Equal(f.Misled, []format.DeviceID{oscar}) {
		t.Fatalf("got %+v, %v", f, err)
	}
	for name, spoil := range map[string]func(*verify.Alarm){
		"no policy":        func(a *verify.Alarm) { a.Amendments = nil },
		"another head":     func(a *verify.Alarm) { a.Evidence.FalseEpoch.After[0][0]++ },
		"an unsigned head": func(a *verify.Alarm) { a.Evidence.FalseEpoch.Signed.Signature[0]++ },
		"a user's amendment": func(a *verify.Alarm) {
			a.Amendments = append(a.Amendments, *team.Amendment(team.Policy, mallory, format.Edits{}))
		},
	} {
		a := sent(alarm)
		spoil(a)
		if _, err := a.Check(); err == nil {
			t.Errorf("evidence convicts with %s", name)
		}
	}
}

// Honest servers sign both of these, and the accuser may hide the amendment.
func TestEvidenceAcrossGenerationsProvesNothing(t *testing.T) {
	var x verify.HeadConflict
	for i := range x {
		s := newScene(t)
		s.save(team.Client(alice), fx.Write("f", uint64(i)))
		x[i].Checkpoint = s.Signed(2)
	}
	alarm := &verify.Alarm{Evidence: verify.Evidence{HeadConflict: &x}, Amendments: []format.Amendment{team.Genesis.Amendment}}
	if _, err := alarm.Check(); err != nil {
		t.Fatal(err)
	}
	x[1].Generation, x[1].Signature = 1, signHead(x[1].Head(), 1)
	if _, err := alarm.Check(); err == nil {
		t.Error("it convicts")
	}
}

func TestEvidenceOfASplit(t *testing.T) {
	_, right, a, _ := forked(t)
	split := &verify.Split{Head: a.Head, From: *right.Divergence(a.Head.Head())}
	alarm := &verify.Alarm{Evidence: verify.Evidence{Split: split}, Amendments: []format.Amendment{team.Genesis.Amendment}}
	if _, err := alarm.Check(); err != nil {
		t.Error(err)
	}
	later := &split.From.Head
	later.Generation = 1
	later.Signature = signHead(later.Head(), 1)
	if _, err := alarm.Check(); err == nil {
		t.Error("heads of two generations convict")
	}
}

func TestRevocationsSurviveAResumption(t *testing.T) {
	settings, revoked := team.Policy.Settings, team.Policy.Devices[oscar]
	settings.Generation, revoked.Revoked = 1, true
	revoke := *team.Amendment(team.Policy, alice, format.Edits{Devices: []format.Device{revoked}})
	had := fx.Must(team.Policy.Amend(revoke))
	chain := []format.Amendment{team.Genesis.Amendment, revoke, *team.Amendment(had, alice, format.Edits{Settings: &settings})}
	if _, _, err := verify.CheckResume(had, had.Charter, nil, chain); err != nil {
		t.Error(err)
	}

	// A stolen administrator's laptop, on a history without its revocation, can
	// sign a new generation and revoke itself there.
	stolen := team.Policy.Devices[alice]
	stolen.Revoked = true
	handOver := format.Edits{Users: []format.User{{ID: 1, Name: "user1", Admin: true}}, Devices: []format.Device{stolen}}
	had = fx.Must(team.Policy.Amend(*team.Amendment(team.Policy, alice, handOver)))
	handOver.Settings = &settings
	if _, _, err := verify.CheckResume(had, had.Charter, nil, []format.Amendment{chain[0], *team.Amendment(team.Policy, alice, handOver)}); !errors.Is(err, verify.ErrNoResume) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyANewGenerationByAKnownAdministratorResumes(t *testing.T) {
	genesis, settings := team.Genesis.Amendment, team.Policy.Settings
	settings.Generation++
	raise := format.Edits{Settings: &settings}
	good := *team.Amendment(team.Policy, alice, raise)
	if a, _, err := verify.CheckResume(team.Policy, team.Policy.Charter, nil, []format.Amendment{genesis, good}); err != nil || a.Hash() != good.Hash() {
		t.Fatal(err)
	}
	resumed := fx.Must(team.Policy.Amend(good))
	promote := *team.Amendment(team.Policy, alice, format.Edits{Users: []format.User{{ID: 1, Name: "user1", Admin: true}}})
	promoted := fx.Must(team.Policy.Amend(promote))
	byBob := *team.Amendment(promoted, bob, raise)
	echo := *team.Amendment(fx.Must(promoted.Amend(byBob)), alice, raise)
	revoked := team.Policy.Devices[oscar]
	revoked.Revoked = true
	for name, c := range map[string]struct {
		had   *state.Policy
		chain []format.Amendment
		want  error
	}{
		"nothing":               {team.Policy, nil, verify.ErrProof},
		"no new generation":     {team.Policy, []format.Amendment{genesis}, verify.ErrNoResume},
		"one that it has used":  {resumed, []format.Amendment{genesis, good}, verify.ErrNoResume},
		"a user's signature":    {team.Policy, []format.Amendment{genesis, *team.Amendment(team.Policy, mallory, raise)}, verify.ErrProof},
		"an unchecked tail":     {team.Policy, []format.Amendment{genesis, good, genesis}, verify.ErrProof},
		"a new administrator":   {team.Policy, []format.Amendment{genesis, promote, byBob}, verify.ErrNoResume},
		"the settings repeated": {team.Policy, []format.Amendment{genesis, promote, byBob, echo}, verify.ErrNoResume},
		"a lost revocation": {
			fx.Must(team.Policy.Amend(*team.Amendment(team.Policy, alice, format.Edits{Devices: []format.Device{revoked}}))),
			[]format.Amendment{genesis, good}, verify.ErrNoResume,
		},
	} {
		if _, _, err := verify.CheckResume(c.had, c.had.Charter, nil, c.chain); !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}
