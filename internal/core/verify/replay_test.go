package verify_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// A bad proof of a true epoch is no alarm, even if a node signed the head.
func TestReplay(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.save(a, fx.Write("f", 1))
	s.Order(nil)
	s.accept(b, bare(s.jump(b)))
	s.accept(b, s.Answer(b, nil, 0, nil))
	s.Order(nil)
	s.accept(b, bare(s.replay(b))) // tickets alone need no vector
	s.OrderOps(a.SignCounted(fx.Update(a.Policy, fx.Write("f", 2))))
	s.Order(nil)
	vouch := s.rejectAll(b, s.replay(b), spoilers{
		"no vector":          func(r *proof.Reply) { r.Vector = nil },
		"an epoch left out":  func(r *proof.Reply) { r.Epochs = r.Epochs[1:]; resign(b, r) },
		"another structure":  func(r *proof.Reply) { r.Epochs[0].Counted[0].Structure.Nonce[0]++ },
		"another signature":  func(r *proof.Reply) { r.Epochs[0].Counted[0].Structure.Signature[0]++ },
		"no structures":      func(r *proof.Reply) { r.Epochs[0].Counted = nil },
		"no views":           func(r *proof.Reply) { r.Epochs[0].Views = nil },
		"too many views":     func(r *proof.Reply) { r.Epochs[0].Views = append(r.Epochs[0].Views, format.Hash{}) },
		"the end for a view": func(r *proof.Reply) { r.Epochs[0].Views = []format.Hash{s.History.Head(4).Root} },
		"false views":        func(r *proof.Reply) { r.Epochs[0].Views[0][0]++ },
		"no files":           func(r *proof.Reply) { r.Epochs[0].Files = nil },
		"false files":        func(r *proof.Reply) { r.Epochs[0].Files[5]++ },
		"no registry":        func(r *proof.Reply) { r.Epochs[0].Registry = nil },
		"an unsigned head":   func(r *proof.Reply) { r.Signature[0]++ },
		"an unsigned lie":    func(r *proof.Reply) { r.Epochs[0].Header.Files[0]++ },
		"a lie out of place": func(r *proof.Reply) { r.Epochs[0].Header.Files[0]++; r.Epochs[1].Header.Number++; resign(b, r) },
	}).Vouch
	if vouch.Base != 4 || vouch.Size != 6 || !b.Key.Public().Signed(vouch.Claim(fs, s.History.Head(6).Root), vouch.Signature) || b.VectorCheckpoint.Size() != 6 {
		t.Errorf("got %+v", vouch)
	}
}

func TestReplayerTakesOnlyTheNextEpoch(t *testing.T) {
	r := verify.Replayer{Header: state.Genesis(team.Policy), Policy: team.Policy}
	e := proof.Epoch{Header: r.Header}
	e.Header.Number = 2
	wantProofError(t, r.Replay(&e))
}

// recount makes an epoch's header fit its list of structures.
func recount(e *proof.Epoch) {
	var leaves []format.Hash
	for _, n := range e.Counted {
		leaves = append(leaves, format.CountedLeaf(n.Structure.Hash(), n.Structure.Signature, n.Result))
	}
	e.Header.Counted = format.NewMerkleList(leaves).Root()
}

func TestFalseEpochs(t *testing.T) {
	for name, c := range map[string]struct {
		says  string
		forge func(s scene, op *verify.Op)
		alter func(e *proof.Epoch)
	}{
		"a forged update":  {says: "did not sign", forge: func(_ scene, op *verify.Op) { op.Update.Changes[0].Content.Size++ }},
		"another's update": {says: "did not sign", forge: func(_ scene, op *verify.Op) { op.Device, op.Counter, op.Prev = bob, 1, format.Hash{} }},
		"a merged fork": {says: "another history", forge: func(_ scene, op *verify.Op) {
			op.View.Root[0]++
			op.Signature = team.Keys[alice].Sign(format.StructureClaim(fs, op.Structure.Hash()))
		}},
		"a view from the future": {says: "longer history", alter: func(e *proof.Epoch) { e.Counted[0].Structure.View.Size += 9; recount(e) }},
		"an update twice":        {says: "next structure", alter: func(e *proof.Epoch) { e.Counted = append(e.Counted, e.Counted[0]); recount(e) }},
		"a stranger's update":    {says: "not enrolled", alter: func(e *proof.Epoch) { e.Counted[0].Structure.Device = 9; recount(e) }},
		"an invented refusal":    {says: "do not lead", alter: func(e *proof.Epoch) { e.Counted[0].Result.Status = format.Denied; recount(e) }},
		"a void that applied":    {says: "do not lead", alter: func(e *proof.Epoch) { e.Counted[0].Result.Status = format.Void; recount(e) }},
		"other files":            {says: "do not lead", alter: func(e *proof.Epoch) { e.Header.Files[0]++ }},
		"another vector":         {says: "do not lead", alter: func(e *proof.Epoch) { e.Header.Vector[0]++ }},
		"another registry":       {says: "do not lead", alter: func(e *proof.Epoch) { e.Header.Registry[0]++ }},
		"another policy":         {says: "do not lead", alter: func(e *proof.Epoch) { e.Header.Policy[0]++ }},
		"a change from nowhere":  {says: "do not lead", alter: func(e *proof.Epoch) { e.Counted = nil; recount(e) }},
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newScene(t), team.Client(alice), team.Client(bob)
			s.save(a, fx.Write("f", 1))
			op := a.SignCounted(fx.Update(a.Policy, fx.Write("f", 2)))
			if c.forge != nil {
				c.forge(s, op)
			}
			s.OrderOps(op)
			s.Order(nil)
			r := s.replay(b)
			if c.alter != nil {
				c.alter(&r.Epochs[1])
			}
			err := s.refused(b, resign(b, r))
			if wantAlarm(t, err).FalseEpoch.Epoch.Header.Number != 2 || !strings.Contains(err.Error(), c.says) {
				t.Errorf("got %v", err)
			}
		})
	}
}

// Nobody can make a true epoch pass for a false one.
func TestFalseEpochEvidence(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.save(a, fx.Write("f", 1))
	s.save(a, fx.Write("f", 2))
	evidence := func() *verify.Evidence {
		return sent(&verify.Evidence{FalseEpoch: &verify.FalseEpoch{
			Before: s.History.Frontier(1), Base: fx.Must(s.Past.Header(1)), Vector: s.state(2).Vector.Delta(), Epoch: *fx.Must(s.Past.Replay(2)), Signed: s.Signed(3),
		}})
	}
	for name, spoil := range map[string]func(*verify.FalseEpoch){
		"as it is":           func(*verify.FalseEpoch) {},
		"with no witness":    func(f *verify.FalseEpoch) { f.Epoch.Files = nil },
		"with a false start": func(f *verify.FalseEpoch) { f.Vector = nil },
		"altered":            func(f *verify.FalseEpoch) { f.Epoch.Header.Files[0]++ },
		"altered, with its head": func(f *verify.FalseEpoch) {
			f.Epoch.Header.Files[0]++
			f.Signed.Header = f.Epoch.Header
		},
	} {
		e := evidence()
		spoil(e.FalseEpoch)
		if _, err := judge(e); err == nil {
			t.Errorf("a true epoch convicts %s", name)
		}
	}
	if _, err := evidence().Check(func(format.Hash) *state.Policy { return nil }, team.Policy); err == nil {
		t.Error("it convicts without the policy")
	}
}

func TestFalseEpochOfTicketsNeedsNoVector(t *testing.T) {
	s, b := newScene(t), team.Client(bob)
	s.save(team.Client(alice), fx.Write("f", 1))
	s.accept(b, s.jump(b))
	s.Order(nil)
	r := s.replay(b)
	r.Epochs[0].Header.Files[0]++
	err := s.refused(b, resign(b, r))
	e := wantAlarm(t, err)
	if e.FalseEpoch.Vector = []byte{0}; errors.Is(err, verify.ErrProof) {
		t.Error("an alarm passes for a bad proof")
	}
	if _, err := judge(e); err == nil {
		t.Error("malformed evidence convicts")
	}
}

func TestSignaturesCanBeCheckedAside(t *testing.T) {
	s, b, started := newScene(t), team.Client(bob), 0
	b.Async = func(check func() bool) func() bool { started++; return check }
	s.save(team.Client(alice), fx.Write("f", 1))
	if s.sync(b); started != 1 {
		t.Errorf("%d checks", started)
	}
}

// Signatures are judged last, so servers alone can have a client apply what they like. These
// 160 KB would take 150 MB, and a message holds 32 MB.
func TestReplayStopsAnEpochThatNoHonestNodeWouldMake(t *testing.T) {
	s := newScene(t)
	b := team.Client(bob)
	s.save(team.Client(alice), fx.Write("f", 1))
	r := s.replay(b)
	e := &r.Epochs[0]
	last := e.Counted[0].Structure
	var deep format.Path
	for range 100 {
		twin := format.Change{Action: format.MakeDir, Path: append(slices.Clone(deep), format.Tag{15: 1})}
		deep = append(deep, format.Tag{})
		next := fx.Update(team.Policy, twin, format.Change{Action: format.MakeDir, Path: slices.Clone(deep)})
		next.View = last.View
		next.Counter = last.Counter + 1
		next.Prev = last.Hash()
		e.Counted = append(e.Counted, format.Counted{Structure: next})
		last = next
	}
	recount(e)
	err := s.refused(b, resign(b, r))
	wantProofError(t, err)
	if !strings.Contains(err.Error(), "costs more") {
		t.Errorf("got %v", err)
	}
}

// Each epoch is right by the header before it, so only its own check can find the false one.
func TestAFalseEpochIsFoundAmongThoseThatAreReplayedTogether(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	for i := range 20 {
		s.save(a, fx.Write("f", uint64(i)))
	}
	b := team.Client(bob)
	b.Async = inBackground
	for first := range 20 {
		r := s.replay(b)
		r.Epochs[first].Header.Roster[0]++
		r.Epochs = r.Epochs[:first+1]
		quiet := r.Epochs[first].Header
		quiet.Number++
		quiet.Counted, quiet.Releases = format.Hash{}, format.Hash{}
		r.Epochs = append(r.Epochs, proof.Epoch{Header: quiet})
		if lie := wantAlarm(t, s.refused(b, resign(b, r))).FalseEpoch; lie.Epoch.Header.Number != uint64(first+1) {
			t.Errorf("epoch %d is accused, and %d is false", lie.Epoch.Header.Number, first+1)
		}
	}
	s.sync(b)
}

func TestADeviceTakesOnlyItsOwnSignatureOnTrust(t *testing.T) {
	for name, forge := range map[string]func(own, ordered *verify.Op){
		"":                  func(_, _ *verify.Op) {},
		"another signature": func(_, ordered *verify.Op) { ordered.Signature[0]++ },
		"other contents":    func(_, ordered *verify.Op) { ordered.Nonce[0]++ },
		"another's number": func(own, ordered *verify.Op) {
			own.Device = bob
			own.Hash = own.Structure.Hash()
			own.Signature = team.Keys[alice].Sign(format.StructureClaim(fs, own.Hash))
			*ordered = *own
		},
	} {
		s, a, checks := newScene(t), team.Client(alice), 0
		a.Async = func(check func() bool) func() bool { checks++; return check }
		own := a.SignCounted(fx.Update(a.Policy, fx.Write("f", 1)))
		ordered := *own
		forge(own, &ordered)
		s.OrderOps(&ordered)
		if _, err := a.Accept(s.replay(team.Client(alice))); name != "" {
			wantReason(t, err, "did not sign")
		} else if err != nil || checks > 0 {
			t.Errorf("its own update took %d checks: %v", checks, err)
		}
	}
}
