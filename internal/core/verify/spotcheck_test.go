package verify_test

import (
	"errors"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestSpotCheck(t *testing.T) {
	s := newScene(t)
	a := team.Client(alice)
	for range 6 {
		s.do(a, format.Structure{Op: format.OpSeal})
	}
	unsigned := a.SignCounted(format.Structure{Op: format.OpSeal})
	unsigned.Signature[0]++
	s.OrderOps(unsigned)
	s.Order(nil)
	s.Order(nil)
	head := s.Signed(s.Size())
	excerpt := func(from, to uint64) *proof.Excerpt { return sent(fx.Must(s.Archive().Excerpt(from, to, s.Size()))) }

	if err := verify.SpotCheck(excerpt(2, 7), 2, team.Policy, &head); err != nil {
		t.Error(err)
	}
	alarm, ok := errors.AsType[*verify.Alarm](verify.SpotCheck(excerpt(2, 9), 2, team.Policy, &head))
	if !ok {
		t.Fatal("an epoch with a false signature raised no alarm")
	}
	alarm.Amendments = []format.Amendment{team.Genesis.Amendment}
	if _, err := sent(alarm).Check(); err != nil {
		t.Errorf("the evidence does not hold: %v", err)
	}

	// None of these is evidence, though some would make a true epoch fail its replay.
	for name, spoil := range map[string]func(*proof.Excerpt){
		"other epochs":    func(x *proof.Excerpt) { *x = *excerpt(3, 7) },
		"no epochs":       func(x *proof.Excerpt) { *x = *excerpt(2, 2) },
		"another vector":  func(x *proof.Excerpt) { x.Vector = nil },
		"a garbled one":   func(x *proof.Excerpt) { x.Vector = []byte{0} },
		"another base":    func(x *proof.Excerpt) { x.Base.Tickets[0]++ },
		"another history": func(x *proof.Excerpt) { x.After[0][0]++ },
		"another number":  func(x *proof.Excerpt) { x.Base.Number++ },
		"no witness":      func(x *proof.Excerpt) { x.Epochs[1].Registry = nil },
	} {
		t.Run(name, func(t *testing.T) {
			x := excerpt(2, 7)
			spoil(x)
			wantProofError(t, verify.SpotCheck(x, 2, team.Policy, &head))
		})
	}
	other := *team.Policy
	other.Hash[0]++
	wantProofError(t, verify.SpotCheck(excerpt(2, 7), 2, &other, &head))
}
