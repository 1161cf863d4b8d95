package device

import (
	"errors"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestWhetherAHeadIsOnTheHistoryRestsOnNoNodesWord(t *testing.T) {
	for name, prefix := range map[string]func(s *stage, fork *fx.Server) *proof.Consistency{
		"another history": func(_ *stage, fork *fx.Server) *proof.Consistency { return fork.History.ConsistencyProof(2, 3) },
		"another size":    func(s *stage, _ *fx.Server) *proof.Consistency { return s.History.ConsistencyProof(1, 3) },
	} {
		s := newStage(t)
		fork := s.Fork(1)
		defer fork.Close()
		fork.Order(nil, format.Hash{1})
		fork.Order(nil)
		s.Order(nil)
		s.Order(nil)
		s.answer()
		s.lie = func(codec.Value) (codec.Value, error) { return prefix(s, fork), nil }
		if holds, err := s.bob.HistoryContains(s.ctx, fork.History.Head(2)); holds || !errors.Is(err, ErrTampering) {
			t.Errorf("%s: %v, %v", name, holds, err)
		}
	}
}

func TestTheStartOfAFilesHistoryRestsOnNoNodesWord(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("f", 1))
	s.expire() // with nobody's word that it is old
	var err error
	s.serve(func() { _, err = s.bob.Trace(s.ctx, s.bob.Head().Size, fx.Path("f"), Scan{}) })
	if !errors.Is(err, ErrTampering) {
		t.Errorf("tracing gave %v", err)
	}
}

func TestAVersionInAProtectedDirectoryIsHeldAgainstTheChain(t *testing.T) {
	s := protectedStage(t)
	s.wantSaved(s.submit(fx.Write("keys/f", 1)))
	var looks atomic.Int32
	s.lie = func(v codec.Value) (codec.Value, error) {
		if _, ok := v.(*proof.OldState); ok {
			looks.Add(1)
		}
		return v, nil
	}
	s.serve(func() {
		fx.Must(s.bob.Trace(s.ctx, s.bob.Head().Size, fx.Path("original"), Scan{}))
		outside := looks.Load()
		fx.Must(s.bob.Trace(s.ctx, s.bob.Head().Size, fx.Path("keys/f"), Scan{}))
		if outside > 0 || looks.Load() == 0 {
			t.Errorf("%d states were checked outside, and %d in all", outside, looks.Load())
		}
	})
}

func TestAnOldReadIsOutdatedIfAnyOfItsDirectoriesIs(t *testing.T) {
	s := protectedStage(t)
	s.save(fx.Do(format.MakeDir, "quiet"))
	s.amend(format.Edits{Rules: []format.Rule{{ID: 2, Path: fx.Path("quiet"), Chain: 2}}})
	s.answer()
	then := s.bob.Head().Size
	s.wantSaved(s.submit(fx.Write("keys/f", 1)))
	r := ReadRequest{At: then, Queries: []format.Query{{Path: fx.Path("keys/f")}, {Path: fx.Path("quiet/f")}}}
	if !fx.Must(s.read(s.ctx, r)).Outdated {
		t.Error("the read passes for a fresh one")
	}
	r.At = s.Size() + 100
	if _, err := s.read(s.ctx, r); err == nil || errors.Is(err, ErrNoAnswer) || errors.Is(err, ErrTampering) {
		t.Errorf("a read beyond the head gave %v", err)
	}
}

func TestOnlyAPresentAdministratorsDateCountsAsOne(t *testing.T) {
	demoted := *team.Policy
	demoted.Users = []format.User{{}, {ID: 1, Admin: true}, {ID: 2}}
	for name, c := range map[string]struct {
		by   format.DeviceID
		now  *state.Policy
		want bool
	}{
		"still one":       {alice, team.Policy, true},
		"no longer one":   {alice, &demoted, false},
		"only since then": {bob, &demoted, false},
	} {
		h := Horizon{Policy: team.Policy, Attestations: proof.TimeAttestations{{Structure: format.Structure{Device: c.by}}}}
		if _, admin := h.Attesters(c.now); admin != c.want {
			t.Errorf("%s: %v", name, admin)
		}
	}
}

func TestDifferencesInAProtectedDirectoryAreHeldAgainstTheChain(t *testing.T) {
	s := protectedStage(t)
	before := s.bob.Head().Size
	s.wantSaved(s.submit(fx.Write("keys/f", 1)))
	s.lie = func(v codec.Value) (codec.Value, error) {
		if state, ok := v.(*proof.OldState); ok {
			state.Files = nil
		}
		return v, nil
	}
	var err error
	s.serve(func() { _, err = s.bob.Differences(s.ctx, [2]uint64{before, s.bob.Head().Size}, fx.Path("keys"), nil) })
	if !errors.Is(err, ErrTampering) {
		t.Errorf("with no proof of the states: %v", err)
	}
}

func TestRecordsAreNotGoneOnANodesWord(t *testing.T) {
	s := newStage(t)
	s.save(fx.Write("f", 1))
	s.expire() // with nobody's word that it is old
	var err error
	s.serve(func() { err = s.bob.Records(s.ctx, 1, s.bob.Head().Size, func(*proof.Record) error { return nil }) })
	if !errors.Is(err, ErrTampering) {
		t.Errorf("reading them gave %v", err)
	}
}

func TestAnAnswerThatDoesNotDecodeIsALie(t *testing.T) {
	s := newStage(t)
	s.lie = func(codec.Value) (codec.Value, error) {
		return codec.Func(func(c *codec.Coder) { c.Fixed([]byte{0xff}) }), nil
	}
	if _, err := s.bob.HistoryContains(s.ctx, s.History.Head(1)); !errors.Is(err, ErrTampering) {
		t.Error(err)
	}
	if err := noAnswer(s.ended(), codec.ErrMalformed); !errors.Is(err, ErrTampering) {
		t.Errorf("a wait that ends after a lie gives %v", err)
	}
}
