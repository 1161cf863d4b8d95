package verify_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// jumpToTip returns the reply that takes a client to the tip, to answer a new read.
func (s scene) jumpToTip(c *verify.Client) *proof.Reply {
	tip := s.Size()
	read := ask(c, stat(""))
	s.OrderOps(read)
	return sent(s.Answer(c, s.vouched(tip, mallory, oscar), 0, numbered([]*verify.Op{read})))
}

func TestALoneReadTakesOneSignatureOfItsNode(t *testing.T) {
	s, _, b := laggingScene(t)
	r := s.jumpToTip(b)
	if r.SignsHead() {
		t.Error("the node signed the accepted head too")
	}
	s.rejectAll(b, r, spoilers{
		"no receipt":          func(r *proof.Reply) { r.Receipt, r.Reads, r.Summaries = nil, nil, r.Summaries[:len(r.Summaries)-1] },
		"an unsigned receipt": func(r *proof.Reply) { r.Receipt.Signature = format.Signature{} },
		"a false signature":   func(r *proof.Reply) { r.Signature = r.Receipt.Signature },
		"the vector":          func(r *proof.Reply) { r.Vector, r.FullVector = s.History.Tip().State.Vector.Delta(), true },
	})
}

// A colleague would throw out a note whose vector no node has signed, and its fork with it.
func TestAVectorForAnUnsignedHeadBringsItsSignature(t *testing.T) {
	s, a, b := laggingScene(t)
	s.OrderOps(b.SignCounted(seal))
	early := bare(s.jumpToTip(b))
	early.Saves = nil
	early.Signature = format.Signature{}
	s.accept(b, early)
	r := s.atOwnHead(b)
	got := s.rejectAll(b, r, spoilers{
		"none":        func(r *proof.Reply) { r.Signature = format.Signature{} },
		"a false one": func(r *proof.Reply) { r.Signature[0]++ },
	})
	if len(got.Saves) != 1 {
		t.Errorf("got %+v", got)
	}
	if _, err := a.Compare(fs, b.Note(fs)); err != nil || b.VectorCheckpoint.Signature != r.Signature {
		t.Errorf("the note's vector is not signed: %v", err)
	}
}

func TestAnUnsignedHeadStillGivesEvidence(t *testing.T) {
	s, _, b := laggingScene(t)
	s.accept(b, s.jumpToTip(b))
	wantAlarm(t, b.FalseState("a state is false"))

	forged := team.Client(oscar).SignCounted(seal)
	forged.Signature[0]++
	from := s.Size()
	s.OrderOps(forged)
	s.accept(b, s.jumpToTip(b))
	signed := b.SignedHead()
	excerpt := sent(fx.Must(s.Archive().Excerpt(from, b.Size(), signed.Size())))
	if e := wantAlarm(t, verify.SpotCheck(excerpt, from, b.Policy, signed)); e.FalseEpoch.Signed.Size() <= b.Size() {
		t.Error("the evidence does not rest on the receipt")
	}

	other := s.Signed(2)
	other.Header.Policy[0]++
	other.Signature = signHead(other.Head(), 0)
	if _, err := judge(&verify.Evidence{HeadConflict: b.FindPolicyConflict(&verify.Note{Head: other})}); err != nil {
		t.Errorf("a head of another policy: %v", err)
	}
}
