package verify_test

import (
	"fmt"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// longReplay returns a voucher, a reply with twelve epochs for it, and the count of the checks that it starts.
func longReplay(t *testing.T) (scene, *verify.Client, *proof.Reply, *int) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	for epoch := range 12 {
		var ops []*verify.Op
		for i := range 8 {
			ops = append(ops, a.SignCounted(fx.Update(a.Policy, fx.Write(fmt.Sprint("f", epoch, i), 1))))
		}
		if epoch == 5 {
			ops = append(ops, a.SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(a.Policy, alice, format.Edits{})}))
		}
		s.OrderOps(ops...)
		s.accept(a, s.replay(a))
	}
	started := new(int)
	b.Async = func(check func() bool) func() bool {
		*started++
		outcome := make(chan bool, 1)
		go func() { outcome <- check() }()
		return func() bool { return <-outcome }
	}
	return s, b, s.replay(b), started
}

func TestEpochsAreReplayedSideBySideAndOnlyOnce(t *testing.T) {
	s, b, reply, started := longReplay(t)
	out := s.accept(b, reply)
	if out.Vouch.Size != s.Size() || len(out.Amendments) != 1 || !b.Head.Header.HasVector(b.VectorCheckpoint.Vector) {
		t.Errorf("got %+v, with %d amendments", out.Vouch, len(out.Amendments))
	}
	const hashing, signatures, stretches = 11, 3, 5 + 5 // the amendment is a barrier
	if *started != hashing+signatures+stretches {
		t.Errorf("%d checks were started", *started)
	}
}

func TestAFalseEpochIsFoundInAnyStretch(t *testing.T) {
	lies := map[string]func(*proof.Epoch){
		"files":   func(e *proof.Epoch) { e.Header.Files[0]++ },
		"vector":  func(e *proof.Epoch) { e.Header.Vector[0]++ },
		"seen":    func(e *proof.Epoch) { e.Header.Seen[0]++ },
		"refusal": func(e *proof.Epoch) { e.Counted[3].Result.Status = format.Denied; recount(e) },
	}
	for name, lie := range lies {
		for _, i := range []int{0, 4, 5, 6, 11} {
			s, b, reply, _ := longReplay(t)
			lie(&reply.Epochs[i])
			err := s.refused(b, resign(b, reply))
			if got := wantAlarm(t, err).FalseEpoch.Epoch.Header.Number; got != uint64(i+1) || !strings.Contains(err.Error(), "do not lead") {
				t.Errorf("%s of epoch %d: epoch %d is blamed: %v", name, i+1, got, err)
			}
		}
	}
}

// Nothing in a later stretch shows that an epoch has left out a part of its witness.
func TestABadWitnessIsFoundInAnyStretch(t *testing.T) {
	for i := 1; i < 12; i++ {
		s, b, reply, _ := longReplay(t)
		reply.Epochs[i].Files = nil
		wantProofError(t, s.refused(b, reply))
	}
}
