package verify_test

import (
	"bytes"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// atBase is the reply that answers reads without moving the accepted head.
func (s scene) atBase(c *verify.Client, reads ...*verify.Op) *proof.Reply {
	return sent(s.Answer(c, nil, 0, numbered(reads)))
}

func (s scene) readAtBase(c *verify.Client, queries ...format.Query) verify.Accepted {
	s.t.Helper()
	read := ask(c, queries...)
	s.OrderOps(read)
	accepted := s.accept(c, s.atBase(c, read))
	if len(accepted.Reads) != 1 {
		s.t.Fatal("the read has no answer")
	}
	c.Finish()
	return accepted
}

// release ends a client's pins.
func (s scene) release(c *verify.Client) *verify.Op {
	c.Stored = c.Newest().Head()
	op := c.ReleaseSigner([16]byte{1})()
	s.Release(op)
	return op
}

// laggingScene has Bob at the base, where d/f and d/g have the size 1. Alice's save of d/g is ordered beyond it, and has not finished.
func laggingScene(t testing.TB) (s scene, a, b *verify.Client) {
	s, a, b = newScene(t), team.Client(alice), team.Client(bob)
	s.save(a, fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1), fx.Write("d/g", 1))
	s.sync(b)
	s.Base = s.Size()
	s.OrderOps(a.SignCounted(fx.Update(a.Policy, fx.Write("d/g", 2))))
	return s, a, b
}

// madeUpReceipt answers a read at the client's accepted head, with a signed receipt in a made-up epoch after its newest.
func (s scene) madeUpReceipt(c *verify.Client, read *verify.Op, edit func(*format.Header)) *proof.Reply {
	h := c.Head.Header
	h.Number = c.Newest().Size()
	h.Lag = h.Size() - c.Size()
	h.Tickets = format.Ticket(c.Device, read.Hash)
	edit(&h)
	history := c.Newest().Frontier()
	history.Append(&h)
	return &proof.Reply{
		Summaries: []format.Summary{h.Summary()},
		Headers:   []format.Header{h},
		Receipt:   &proof.Receipt{Epoch: h.Number, Hash: read.Hash, Signature: signHead(history.Head(), 0)},
		Reads:     []proof.ReadReceipt{{ID: uint64(read.Nonce[0]), Epoch: h.Number}},
		Witness:   fx.Must(s.Archive().OldState(c.Size(), s.Size(), read.Queries)).Witness,
	}
}

func asItIs(*format.Header) {}

func TestAReadIsAnsweredAtItsReceiptsBase(t *testing.T) {
	s, _, b := laggingScene(t)
	first, second := ask(b, stat("d/g")), ask(b, stat("d/absent"))
	s.OrderOps(first)
	s.OrderOps(second)
	got := s.rejectAll(b, s.atBase(b, first, second), spoilers{
		"no receipt":            func(r *proof.Reply) { r.Receipt, r.Summaries = nil, nil },
		"an unsigned receipt":   func(r *proof.Reply) { r.Receipt.Signature[0]++ },
		"a receipt elsewhere":   func(r *proof.Reply) { r.Receipt.Ticket.Siblings = make([]format.Hash, 1) },
		"a ticket elsewhere":    func(r *proof.Reply) { r.Reads[0].Ticket.Siblings = make([]format.Hash, 1) },
		"another read's ticket": func(r *proof.Reply) { r.Reads[0].Epoch = r.Receipt.Epoch },
		"a summary left out":    func(r *proof.Reply) { r.Summaries = r.Summaries[1:] },
		"a summary too many":    func(r *proof.Reply) { r.Summaries = append(r.Summaries, format.Summary{}) },
		"a false summary":       func(r *proof.Reply) { r.Summaries[0].Digest[0]++ },
		"a false header":        func(r *proof.Reply) { r.Headers[0].Files[0]++ },
		"a false tally":         func(r *proof.Reply) { r.Tally = new(format.TallyDelta) },
		"the newest state":      func(r *proof.Reply) { r.Witness = fx.Must(s.Archive().OldState(5, 5, first.Queries)).Witness },
	})
	if got.Reads[0].Answers[0].Entry.Content.Size != 1 || got.At != s.History.Head(2) || b.Size() != 2 || b.Newest().Head() != s.History.Head(5) {
		t.Fatalf("got %+v at %d", got, b.Size())
	}
	if b.Finish(); b.Sealed() || !b.HasPin() || b.SignCounted(seal).View != s.History.Head(5) {
		t.Error("a seal would not cover the read")
	}
}

// Otherwise a voucher would show a save that a later read elsewhere may still miss.
func TestADeviceThatHasReplayedFurtherStillReadsAtTheBase(t *testing.T) {
	s, _, b := laggingScene(t)
	s.sync(b)
	if got := s.readAtBase(b, stat("d/g")); got.Reads[0].Answers[0].Entry.Content.Size != 1 || got.At != s.History.Head(2) || b.Base() != 2 {
		t.Errorf("got %+v", got)
	}
}

func TestASaveFinishesOnlyOnceABaseCoversIt(t *testing.T) {
	s, a, _ := laggingScene(t)
	saves := []proof.SaveReceipt{{Counter: 2, Epoch: 2}}
	early := s.jump(a)
	early.Saves = saves
	s.reject(a, early)
	early.Receipt = &proof.Receipt{Epoch: 2, Hash: a.Pending[0].Hash}
	s.reject(a, early)
	early.Saves = nil
	s.accept(a, early)

	s.Base = s.Size()
	s.Ticket(a.Pending[0])
	if got := s.accept(a, s.atBase(a)); len(got.Saves) != 1 {
		t.Errorf("got %+v", got)
	}
}

func TestOnlyASaveThatComesWithTheVectorSeals(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	s.read(a, stat(""))
	s.OrderOps(a.SignCounted(fx.Update(a.Policy, fx.Write("f", 1))))
	if got := s.accept(a, bare(s.jump(a))); len(got.Saves) != 1 || a.Sealed() {
		t.Errorf("got %+v", got)
	}
	s.OrderOps(a.SignCounted(seal))
	if s.rejectAll(a, s.jump(a), spoilers{"no vector": func(r *proof.Reply) { r.Vector = nil }}); !a.Sealed() {
		t.Error("not sealed")
	}
}

// A node can sign anything, so its signature must not be all that stops these.
func TestSignedReceiptsAreStillChecked(t *testing.T) {
	s, _, b := laggingScene(t)
	for name, edit := range map[string]func(*format.Header){
		"another policy":       func(h *format.Header) { h.Policy[0]++ },
		"a base not accepted":  func(h *format.Header) { h.Lag = 0 },
		"the form before pins": func(h *format.Header) { h.Pinning = false },
		"no ticket":            func(h *format.Header) { h.Tickets[0]++ },
	} {
		t.Run(name, func(t *testing.T) { scene{s.Server, t}.reject(b, s.madeUpReceipt(b, ask(b, stat("d/f")), edit)) })
	}
	read := ask(b, stat("d/f"))
	s.reject(b, s.madeUpReceipt(b, read, func(h *format.Header) { h.Tickets = format.Ticket(alice, read.Hash) }))
	read.Late = true
	s.reject(b, s.madeUpReceipt(b, read, asItIs))
	read.Late = false
	s.accept(b, s.madeUpReceipt(b, read, asItIs))
}

func TestProtectedDirectoryIsNeverReadQuickly(t *testing.T) {
	v := newVault(t, 1)
	v.reject(v.bob, v.madeUpReceipt(v.bob, ask(v.bob, stat("keys/f")), asItIs))
	v.accept(v.bob, v.madeUpReceipt(v.bob, ask(v.bob, stat("other")), asItIs))
}

// Alice's save has finished. The servers put one epoch with the old base on top of her receipt, so all roots would agree.
func TestABaseCannotGoBackBehindAFinishedSave(t *testing.T) {
	s, a, b := laggingScene(t)
	s.Base = s.Size()
	s.Ticket(a.Pending[0])
	read := ask(b, stat("d/g"))
	r := s.madeUpReceipt(b, read, func(h *format.Header) { h.Number, h.Lag = 4, 3 })
	r.Summaries = []format.Summary{new(fx.Must(s.Past.Header(2))).Summary(), s.History.Tip().Header.Summary(), r.Summaries[0]}
	history := s.History.Frontier(4)
	history.Append(&r.Headers[0])
	r.Receipt.Signature = signHead(history.Head(), 0)
	s.reject(b, r)
}

func TestAReceiptNeverShrinks(t *testing.T) {
	s, _, b := laggingScene(t)
	first := ask(b, stat("d/f"))
	s.OrderOps(first)
	old := s.atBase(b, first)
	old.Summaries = nil
	s.readAtBase(b, stat("d/f"))
	s.reject(b, old)
	if got := s.accept(b, s.atBase(b, first)); len(got.Reads) != 1 || b.Receipt.Head() != s.History.Head(5) {
		t.Errorf("got %+v", got)
	}
}

// A voucher's head is beyond all its receipts, so the window does not hold them in order.
func TestAnOldReceiptAnswersNoNewRead(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	waiting := ask(b, stat("f"))
	s.OrderOps(waiting)
	s.read(b, stat("f"))
	s.save(a, fx.Write("f", 1))
	read := ask(b, stat("f"))
	s.OrderOps(read)
	s.sync(b)

	kept := s.atBase(b, read)
	kept.Receipt = nil
	kept.Witness = fx.Must(s.Archive().OldState(3, 5, read.Queries)).Witness
	s.reject(b, kept)
	s.reject(b, &proof.Reply{
		OldHeaders: []proof.HeaderProof{fx.Must(s.Past.HeaderProof(1, 5))},
		Receipt:    &proof.Receipt{Epoch: 1, Hash: waiting.Hash, Signature: s.Signed(2).Signature},
		Reads:      []proof.ReadReceipt{{ID: uint64(waiting.Nonce[0]), Epoch: 1}},
		Witness:    kept.Witness,
	})
}

func TestABaseBehindTheHeadIsShownAndHasItsPolicy(t *testing.T) {
	s, a, b := laggingScene(t)
	s.Base = s.Size()
	first, second := ask(b, stat("d/g")), ask(b, stat("d/g"))
	s.OrderOps(first, second)
	s.Order(nil)
	s.accept(b, s.jump(b))
	got := s.rejectAll(b, s.atBase(b, first), spoilers{"no base": func(r *proof.Reply) { r.Headers, r.OldHeaders = nil, r.OldHeaders[1:] }})
	if got.At != s.History.Head(3) || got.Reads[0].Answers[0].Entry.Content.Size != 2 {
		t.Errorf("got %+v", got)
	}
	outdated := s.atBase(b, second)
	amendment := a.SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(a.Policy, alice, format.Edits{})})
	if s.OrderOps(amendment).Header.Lag > 0 {
		t.Error("an epoch with an amendment is not its own base")
	}
	s.sync(b)
	outdated.OldHeaders = []proof.HeaderProof{fx.Must(s.Past.HeaderProof(2, s.Size()))}
	s.reject(b, outdated)
}

func TestASealCountsOnlyInAnAcceptedEpoch(t *testing.T) {
	s, _, b := laggingScene(t)
	op := b.SignCounted(seal)
	r := s.madeUpReceipt(b, ask(b, stat("")), func(h *format.Header) { h.Counted = format.CountedLeaf(op.Hash, op.Signature, format.Result{}) })
	r.Saves = []proof.SaveReceipt{{Counter: 1, Epoch: r.Receipt.Epoch}}
	s.reject(b, r)
}

func TestEveryLaterHeadMustExtendTheReceipts(t *testing.T) {
	s, _, b := laggingScene(t)
	other := s.fork(3)
	s.Order(nil)
	s.readAtBase(b, stat("d/f"))
	for range 3 {
		other.Order(nil)
	}
	s.reject(b, other.replay(b))
	s.reject(b, other.jump(b))
	s.reject(b, other.Answer(b, nil, 4, nil))
	s.reject(b, other.Answer(b, other.vouched(4, mallory, oscar), 0, nil))
	s.accept(b, s.Answer(b, nil, 4, nil))
	s.Order(nil)
	if s.accept(b, s.jump(b)); b.Newest() != &b.Head {
		t.Error("the accepted head has passed the receipt")
	}
}

// The device's note would hide from its reader that the device has heard of an amendment.
func TestAReceiptCannotHideAnAmendmentBeforeIt(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.read(b, stat(""))
	s.amend(a, format.Edits{Groups: []format.Group{{Name: "staff"}}})
	r := s.madeUpReceipt(b, ask(b, stat("")), func(h *format.Header) { h.Number, h.Lag = 3, 1 })
	r.Summaries = []format.Summary{s.History.Tip().Header.Summary(), r.Summaries[0]}
	history := s.History.Frontier(3)
	history.Append(&r.Headers[0])
	r.Receipt.Signature = signHead(history.Head(), 0)
	s.reject(b, r)
	r.Reads = nil
	s.accept(b, r)
	s.reject(b, s.jump(b))
}

// The device's note would have a head of one generation, and a vector of a later one.
func TestAReceiptCannotLieBeyondAResume(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.read(b, stat(""))
	settings := team.Policy.Settings
	settings.Generation++
	s.amend(a, format.Edits{Settings: &settings})
	resumed := s.History.Tip().Header
	receiptUnder := func(policy format.Hash) *proof.Reply {
		r := s.madeUpReceipt(b, ask(b, stat("")), func(h *format.Header) { h.Number, h.Lag, h.Policy = 3, 1, policy })
		r.Summaries = []format.Summary{resumed.Summary(), r.Summaries[0]}
		r.Reads = nil
		history := s.History.Frontier(3)
		history.Append(&r.Headers[0])
		r.Receipt.Signature = signHead(history.Head(), 0)
		return r
	}
	s.reject(b, receiptUnder(resumed.Policy))
	s.accept(b, receiptUnder(b.Policy.Hash))
	s.reject(b, s.jump(b))
	s.reject(b, s.replay(b))
}

func TestAReadSignsOnlyAStoredView(t *testing.T) {
	s, _, b := laggingScene(t)
	if ask(b, stat("")).View != s.History.Head(1) {
		t.Error("a device with nothing on disk signs more than the genesis")
	}
	b.Stored = b.Newest().Head()
	if s.readAtBase(b, stat("")); ask(b, stat("")).View != s.History.Head(2) {
		t.Error("the view is not the stored one")
	}
}

func TestAWindowFollowsItsDeltas(t *testing.T) {
	s, _, b := laggingScene(t)
	var stored verify.Window
	for i := range 12 {
		switch i % 4 {
		case 0, 1:
			s.readAtBase(b, stat(""))
		case 2:
			s.accept(b, s.Answer(b, nil, b.Size()+1, nil))
		case 3:
			s.release(b)
			s.sync(b)
		}
		stored = fx.Must(stored.Plus(sent(new(b.Window.Since(&stored)))))
		if !bytes.Equal(codec.Encode(&stored), codec.Encode(&b.Window)) {
			t.Fatalf("they differ after step %d", i)
		}
	}
}

func TestCopiesOfAWindowDoNotDisturbEachOther(t *testing.T) {
	s, _, b := laggingScene(t)
	for range 8 {
		s.readAtBase(b, stat(""))
		twin := *b
		s.readAtBase(b, stat(""))
		want := codec.Encode(&b.Window)
		s.accept(&twin, s.madeUpReceipt(&twin, ask(&twin, stat("")), func(h *format.Header) { h.Files[0]++ }))
		if !bytes.Equal(codec.Encode(&b.Window), want) {
			t.Fatal("the copy has overwritten a summary")
		}
	}
}
