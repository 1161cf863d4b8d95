package verify_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func askQuick(c *verify.Client, queries ...format.Query) *verify.Op {
	op := ask(c, queries...)
	op.Quick = true
	return op
}

// quick is the reply that answers reads without moving the accepted head.
func (s scene) quick(c *verify.Client, reads ...*verify.Op) *proof.Reply {
	return sent(s.Answer(c, nil, 0, numbered(reads)))
}

// quickScene has Bob at a head with d/f and d/g, after which d/g has changed.
func quickScene(t *testing.T) (s scene, a, b *verify.Client) {
	s, a, b = newScene(t), team.Client(alice), team.Client(bob)
	s.save(a, fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1), fx.Write("d/g", 1), fx.Write("e", 1))
	s.sync(b)
	s.save(a, fx.Write("d/g", 2))
	return s, a, b
}

func TestQuickRead(t *testing.T) {
	s, _, b := quickScene(t)
	read := askQuick(b, stat("d/f"), stat("d/absent"))
	s.OrderOps(read)
	s.Order(nil)
	good := s.quick(b, read)
	read.Quick = false
	s.reject(b, good)
	read.Quick = true
	found := s.rejectAll(b, good, spoilers{
		"a gap too short":     func(r *proof.Reply) { r.Unvouched[0].Gap = nil },
		"a gap too long":      func(r *proof.Reply) { r.Unvouched[0].Gap = append(r.Unvouched[0].Gap, format.Hash{}) },
		"another policy":      func(r *proof.Reply) { r.Unvouched[1].Header.Policy[0]++ },
		"no later tree":       func(r *proof.Reply) { r.UnvouchedFiles = nil },
		"a false later tree":  func(r *proof.Reply) { r.UnvouchedFiles = r.Files },
		"a ticket elsewhere":  func(r *proof.Reply) { r.Unvouched[0].Header.Tickets[0]++ },
		"no proof of a start": func(r *proof.Reply) { r.Files = nil },
	}).Reads[0].Answers
	if found[0].Entry.Content.Size != 1 || found[1].Status != format.NotFound || b.Size() != 2 || b.Newest().Head() != s.Head(5) {
		t.Fatalf("got %+v at %d", found, b.Size())
	}
	if b.Finish(); b.FinishedSize != 5 || b.SignCounted(seal).View != s.Head(5) {
		t.Error("a seal would not cover the read")
	}
}

// stale answers a quick read from the client's head, and shows all that the read
// touches in the true later tree.
func (s scene) stale(c *verify.Client, queries ...format.Query) *proof.Reply {
	read := askQuick(c, queries...)
	e := s.OrderOps(read)
	return &proof.Reply{
		Unvouched:      []proof.Step{{Gap: s.ConsistencyPath(c.Size(), e.Header.Number), Header: e.Header}},
		Reads:          []proof.ReadReceipt{{ID: uint64(read.Nonce[0]), Epoch: e.Header.Number}},
		Witness:        fx.Must(s.OldState(c.Size(), s.Size(), read.Queries)).Witness,
		UnvouchedFiles: fx.Must(s.OldState(s.Size(), s.Size(), read.Queries)).Files,

		UnvouchedSignature: s.Signed(s.Size()).Signature,
	}
}

func TestQuickReadNeedsItsTicketUnderAGoodSignature(t *testing.T) {
	s, _, b := quickScene(t)
	s.rejectAll(b, s.stale(b, stat("d/f")), spoilers{
		"a ticket elsewhere": func(r *proof.Reply) { r.Reads[0].Ticket.Siblings = make([]format.Hash, 1) },
	})
}

func TestQuickReadOfWhatChanged(t *testing.T) {
	s, a, b := quickScene(t)
	s.save(a, fx.Write("d/new", 1), fx.Do(format.Remove, "e"), fx.Do(format.MakeDir, "e"), fx.Write("e/f", 1), fx.Do(format.MakeDir, "n"), fx.Write("n/f", 1))
	for _, q := range []format.Query{stat("d/g"), stat("d/new"), stat("d"), stat("e/f"), stat("e/absent"), stat("n/f"), {Kind: format.List, Limit: 9}} {
		s.reject(b, s.stale(b, stat("d/f"), q))
	}
	s.reject(b, s.stale(b, format.Query{Kind: format.DryRun, Path: fx.Path("d/f")}))
	s.sync(b)
	s.save(a, fx.Do(format.RemoveTree, "n"), fx.Do(format.RemoveTree, "e"), fx.Write("e", 1))
	for _, path := range []string{"n/f", "e/f", "e/absent"} {
		s.reject(b, s.stale(b, stat(path)))
	}
	s.save(a, fx.Do(format.SetAttr, "d"))
	s.reject(b, s.stale(b, stat("d")))
	s.accept(b, s.stale(b, stat("d/f")))
}

func TestProtectedDirectoryIsNeverReadQuickly(t *testing.T) {
	v := newVault(t, 1)
	v.reject(v.bob, v.stale(v.bob, stat("keys/f")))
}

// Reads wait their turn, so one can come after a reply that has passed its ticket.
func TestQuickReadBehindTheNewestHead(t *testing.T) {
	s, _, b := quickScene(t)
	var reads []*verify.Op
	for range 3 {
		reads = append(reads, askQuick(b, stat("d/f")))
		s.OrderOps(reads[len(reads)-1])
	}
	for _, i := range []int{0, 2, 1} {
		if got := s.accept(b, s.quick(b, reads[i])); len(got.Reads) != 1 || b.Note(fs).Head.Head() != s.Head(6) {
			t.Fatalf("read %d: %+v", i, got)
		}
	}
}

func TestEveryLaterHeadMustExtendAQuickOne(t *testing.T) {
	s, _, b := quickScene(t)
	other, read := s.fork(3), askQuick(b, stat("d/f"))
	s.Order(nil)
	s.OrderOps(read)
	s.accept(b, s.quick(b, read))
	s.accept(b, s.quick(b))
	for range 3 {
		other.Order(nil)
	}
	s.reject(b, other.replay(b))
	s.reject(b, other.jump(b))
	s.reject(b, other.Answer(b, nil, 4, nil))
	short := s.Answer(b, nil, 4, nil)
	short.Unvouched = nil
	s.reject(b, short)

	restated := s.Answer(b, nil, 4, nil)
	restated.UnvouchedSignature[0]++
	if s.accept(b, restated); b.Note(fs).Head.Head() != s.Head(5) {
		t.Error("the signed head was given up for an unsigned copy")
	}
	read = askQuick(b, stat("d/f"))
	s.OrderOps(read)
	second := askQuick(b, stat("d/f"))
	s.OrderOps(second)
	if got := s.accept(b, s.quick(b, read, second)); len(got.Reads) != 2 || b.Newest().Head() != s.Head(7) {
		t.Errorf("got %+v", got)
	}
	s.Order(nil)
	if s.accept(b, s.jump(b)); b.Unvouched != nil {
		t.Error("the accepted head has passed the quick one")
	}
}

func TestMadeUpQuickHeadIsAFork(t *testing.T) {
	s, a, b := quickScene(t)
	r := s.stale(b, stat("d/g"))
	r.Unvouched[0].Header.Files, r.UnvouchedFiles = b.Head.Header.Files, nil
	line := s.Frontier(3)
	line.Append(&r.Unvouched[0].Header)
	s.reject(b, r) // the signature is of the true head
	r.UnvouchedSignature = signHead(line.Head(), 0)
	s.accept(b, r)
	b.Finish()
	s.do(a, seal)
	if n := b.Note(fs); n.Sealed || n.Head.Head() != line.Head() {
		t.Fatalf("got %+v", n)
	}
	exchange(t, a, b, verify.Unproven)
	s.reject(b, s.jump(b))
	wantAlarm(t, b.CheckDivergence(b.Newest(), s.Divergence(b.Newest().Head())))
}

func TestQuickReadNeedsBothTrees(t *testing.T) {
	s, a, b := quickScene(t)
	s.save(a, fx.Write("new", 1))
	r := s.stale(b, stat("new"))
	for _, r.UnvouchedFiles = range [][]byte{nil, {0}} {
		s.reject(b, r)
	}
}

// A node can sign anything, so its signature must not be all that stops these.
func TestSignedQuickHeadsAreStillChecked(t *testing.T) {
	s, _, b := quickScene(t)
	r := s.stale(b, stat("d/f"))
	r.Unvouched[0].Header.Policy[0]++
	line := s.Frontier(3)
	line.Append(&r.Unvouched[0].Header)
	r.UnvouchedSignature = signHead(line.Head(), 0)
	s.reject(b, r)

	r = s.stale(b, stat("d/f"))
	r.Unvouched[0].Gap = nil
	at := format.Checkpoint{Before: s.Frontier(b.Size()), Header: r.Unvouched[0].Header}
	r.UnvouchedSignature = signHead(at.Head(), 0)
	s.reject(b, r)
}

// The device's note would have a head of one generation, and a vector of a later one.
func TestAHeadThatAReadRestedOnCannotLieBeyondAResume(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	settings := team.Policy.Settings
	settings.Generation++
	s.amend(a, format.Edits{Settings: &settings})
	resumed := s.Size()
	s.Order(nil)
	ahead := s.Signed(s.Size())
	ahead.Generation = 0
	ahead.Signature = signHead(ahead.Head(), 0)
	reply := s.Answer(b, nil, resumed, nil)
	b.Unvouched = &ahead
	reply.Unvouched = []proof.Step{{Header: ahead.Header}}
	s.reject(b, reply)
}

// The device's note would hide from its reader that the device has heard of an amendment.
func TestAHeadThatAReadRestedOnCannotHideAnAmendment(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.amend(a, format.Edits{Groups: []format.Group{{Name: "staff"}}})
	s.sync(b)
	ahead := format.Checkpoint{Before: b.Head.Frontier(), Header: b.Head.Header}
	ahead.Header.Number++
	ahead.Header.Policy = team.Policy.Hash
	s.reject(b, &proof.Reply{Unvouched: []proof.Step{{Header: ahead.Header}}, UnvouchedSignature: signHead(ahead.Head(), 0)})
}
