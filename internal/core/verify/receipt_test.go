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

// atOwnHead is the reply that answers reads without moving the accepted head.
func (s scene) atOwnHead(c *verify.Client, reads ...*verify.Op) *proof.Reply {
	return sent(s.Answer(c, nil, 0, numbered(reads)))
}

func (s scene) readAtOwnHead(c *verify.Client, queries ...format.Query) verify.Accepted {
	s.t.Helper()
	read := ask(c, queries...)
	s.OrderOps(read)
	accepted := s.accept(c, s.atOwnHead(c, read))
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

// laggingScene has Bob at a head where d/f and d/g have the size 1. Alice's save of d/g is ordered beyond it, and has not finished.
func laggingScene(t testing.TB) (s scene, a, b *verify.Client) {
	s, a, b = newScene(t), team.Client(alice), team.Client(bob)
	s.save(a, fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1), fx.Write("d/g", 1))
	s.sync(b)
	s.OrderOps(a.SignCounted(fx.Update(a.Policy, fx.Write("d/g", 2))))
	return s, a, b
}

// madeUpReceipt answers a read at the client's accepted head, with a signed receipt in a made-up epoch after its newest.
func (s scene) madeUpReceipt(c *verify.Client, read *verify.Op, edit func(*format.Header)) *proof.Reply {
	h := c.Head.Header
	h.Number = c.Newest().Size()
	h.Pinning, h.Listing, h.Touches = true, true, ""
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

func TestAReadIsAnsweredFromAnAcceptedStateThatNoListHasTouched(t *testing.T) {
	s, _, b := laggingScene(t)
	first, second := ask(b, stat("d/f")), ask(b, stat("d/absent"))
	s.OrderOps(first)
	s.OrderOps(second)
	got := s.rejectAll(b, s.atOwnHead(b, first, second), spoilers{
		"no receipt":             func(r *proof.Reply) { r.Receipt, r.Summaries = nil, nil },
		"an unsigned receipt":    func(r *proof.Reply) { r.Receipt.Signature[0]++ },
		"a receipt elsewhere":    func(r *proof.Reply) { r.Receipt.Ticket.Siblings = make([]format.Hash, 1) },
		"a ticket elsewhere":     func(r *proof.Reply) { r.Reads[0].Ticket.Siblings = make([]format.Hash, 1) },
		"another read's ticket":  func(r *proof.Reply) { r.Reads[0].Epoch = r.Receipt.Epoch },
		"a summary left out":     func(r *proof.Reply) { r.Summaries = r.Summaries[1:] },
		"a summary too many":     func(r *proof.Reply) { r.Summaries = append(r.Summaries, format.Summary{}) },
		"a false summary":        func(r *proof.Reply) { r.Summaries[0].Hash[0]++ },
		"a list cut":             func(r *proof.Reply) { r.Summaries[0].Touches = "" },
		"a list withheld":        func(r *proof.Reply) { r.Summaries[0] = format.Summary{Hash: r.Summaries[0].Leaf()} },
		"an empty list withheld": func(r *proof.Reply) { r.Summaries[1] = format.Summary{Hash: r.Summaries[1].Leaf()} },
		"a false header":         func(r *proof.Reply) { r.Headers[0].Files[0]++ },
		"a false tally":          func(r *proof.Reply) { r.Tally = new(format.TallyDelta) },
		"the newest state":       func(r *proof.Reply) { r.Witness = fx.Must(s.Archive().OldState(5, 5, first.Queries)).Witness },
	})
	if got.Reads[0].Answers[0].Entry.Content.Size != 1 || got.At.Head() != s.History.Head(2) || b.Size() != 2 || b.Newest().Head() != s.History.Head(5) {
		t.Fatalf("got %+v at %d", got, b.Size())
	}
	if b.Finish(); b.Sealed() || !b.HasPin() || b.SignCounted(seal).View != s.History.Head(5) {
		t.Error("a seal would not cover the read")
	}
}

// A node can answer a ticket before it has been told of the next in the same epoch. Its receipt for that one is then not the client's.
func TestTwoTicketsOfOneEpochAreAnsweredUnderTheFirstOnesReceipt(t *testing.T) {
	s, _, b := laggingScene(t)
	first := ask(b, stat("d/f"))
	firstID := uint64(lastRead)
	second := ask(b, stat("d/f"))
	s.OrderOps(first, second)
	early := sent(s.Answer(b, nil, 0, map[uint64]*verify.Op{firstID: first}))
	early.Receipt.Hash, early.Receipt.Ticket = first.Hash, early.Reads[0].Ticket
	s.accept(b, early)
	if late := s.accept(b, s.Answer(b, nil, 0, map[uint64]*verify.Op{firstID + 1: second})); len(late.Reads) != 1 {
		t.Error("the second has no answer")
	}
}

// Otherwise a voucher would show a save that its receipt does not pin.
func TestADeviceThatHasReplayedFurtherStillReadsAtItsReceipt(t *testing.T) {
	s, a, b := laggingScene(t)
	read := ask(b, stat("d/g"))
	s.OrderOps(read)
	s.OrderOps(a.SignCounted(fx.Update(a.Policy, fx.Write("d/g", 3))))
	s.sync(b)
	got := s.rejectAll(b, s.atOwnHead(b, read), spoilers{
		"the accepted state": func(r *proof.Reply) { r.Witness = fx.Must(s.Archive().OldState(5, 5, read.Queries)).Witness },
	})
	if got.Reads[0].Answers[0].Entry.Content.Size != 2 || got.At.Head() != s.History.Head(4) || b.Shown() != 4 {
		t.Errorf("got %+v", got)
	}
}

func TestASaveFinishesInItsOwnEpochOnceThatIsAcceptedAndPinned(t *testing.T) {
	s, a, _ := laggingScene(t)
	unaccepted := s.jump(a)
	header := unaccepted.Steps[0].Header
	s.reject(a, &proof.Reply{Summaries: []format.Summary{header.Summary()}, Headers: []format.Header{header}, Receipt: unaccepted.Receipt, Saves: unaccepted.Saves})
	got := s.rejectAll(a, s.jump(a), spoilers{"no receipt": func(r *proof.Reply) { r.Receipt = nil }})
	if len(got.Saves) != 1 || a.Receipt.Size() != got.Saves[0].Epoch+1 {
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
		"the form before pins": func(h *format.Header) { h.Pinning, h.Listing = false, false },
		"no ticket":            func(h *format.Header) { h.Tickets[0]++ },
	} {
		t.Run(name, func(t *testing.T) { scene{s.Server, t}.reject(b, s.madeUpReceipt(b, ask(b, stat("d/f")), edit)) })
	}
	read := ask(b, stat("d/f"))
	s.reject(b, s.madeUpReceipt(b, read, func(h *format.Header) { h.Tickets = format.Ticket(alice, read.Hash) }))
	read.Late = true
	s.reject(b, s.madeUpReceipt(b, read, asItIs))
	read.Late = false
	b.NoVouches = true
	s.reject(b, s.madeUpReceipt(b, read, asItIs))
	b.NoVouches = false
	s.accept(b, s.madeUpReceipt(b, read, asItIs))
}

func TestProtectedDirectoryIsNeverReadQuickly(t *testing.T) {
	v := newVault(t, 1)
	v.reject(v.bob, v.madeUpReceipt(v.bob, ask(v.bob, stat("keys/f")), asItIs))
	v.accept(v.bob, v.madeUpReceipt(v.bob, ask(v.bob, stat("other")), asItIs))
}

// afterTip is madeUpReceipt on top of the whole true history, so that all roots agree.
func (s scene) afterTip(c *verify.Client, read *verify.Op) *proof.Reply {
	r := s.madeUpReceipt(c, read, func(h *format.Header) { h.Number = s.Size() })
	r.Summaries = append(fx.Must(s.History.AppendSummaries(nil, c.Newest().Size(), s.Size(), 0)), r.Summaries...)
	history := s.History.Frontier(s.Size())
	history.Append(&r.Headers[0])
	r.Receipt.Signature = signHead(history.Head(), 0)
	return r
}

var ping = format.Query{Kind: format.Ping}

// Alice's save of d/g has finished.
func TestAMadeUpEpochHidesNoListBeforeIt(t *testing.T) {
	s, a, b := laggingScene(t)
	s.accept(a, s.jump(a))
	for _, path := range []string{"", "d", "d/g", "d/g/below"} {
		s.reject(b, s.afterTip(b, ask(b, stat(path))))
		s.reject(b, s.afterTip(b, ask(b, stat("d/f"), stat(path))))
	}
	s.reject(b, s.afterTip(b, ask(b, format.Query{Kind: format.Locks, Path: fx.Path("d/f"), Lock: format.FileLock})))
	s.accept(b, s.afterTip(b, ask(b, stat("d/f"), stat("e"), ping)))
}

func TestNoReadIsAnsweredFromBeforeAnAmendmentOrAnEpochWithNoList(t *testing.T) {
	for name, add := range map[string]func(scene, *verify.Client){
		"an amendment": func(s scene, a *verify.Client) { s.amend(a, format.Edits{Groups: []format.Group{{Name: "staff"}}}) },
		"no list":      func(s scene, _ *verify.Client) { s.Order(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			s, a, b := newScene(t), team.Client(alice), team.Client(bob)
			if name == "no list" {
				s.Base = 1
			}
			s.read(b, stat(""))
			add(s, a)
			s.reject(b, s.afterTip(b, ask(b, stat("f"))))
			s.reject(b, s.afterTip(b, ask(b, ping)))
		})
	}
}

func TestAListCountsForLaterReadsAndIsShownAgainAfterARestart(t *testing.T) {
	s, _, b := laggingScene(t)
	s.readAtOwnHead(b, stat("d/f"))
	s.reject(b, s.afterTip(b, ask(b, stat("d/g"))))

	b = &verify.Client{DurableState: b.DurableState, Device: b.Device, Key: b.Key}
	read := ask(b, stat("d/f"))
	s.OrderOps(read)
	s.rejectAll(b, s.atOwnHead(b, read), spoilers{
		"no old lists":       func(r *proof.Reply) { r.Reopened = nil },
		"not the first":      func(r *proof.Reply) { r.Reopened = r.Reopened[1:] },
		"not the last":       func(r *proof.Reply) { r.Reopened = r.Reopened[:1] },
		"one too many":       func(r *proof.Reply) { r.Reopened = append([]format.Summary{{}}, r.Reopened...) },
		"an old list cut":    func(r *proof.Reply) { r.Reopened[0].Touches = "" },
		"an old list's hash": func(r *proof.Reply) { r.Reopened[0] = format.Summary{Hash: r.Reopened[0].Leaf()} },
	})
	s.reject(b, s.afterTip(b, ask(b, stat("d/g"))))
}

func TestADeviceKeepsItsStateUntilAReadMeetsAChange(t *testing.T) {
	s, _, b := laggingScene(t)
	s.Keeps = true
	for _, c := range []struct {
		path  string
		keeps bool
	}{{"d/f", true}, {"d/g", false}} {
		read := ask(b, stat(c.path))
		s.OrderOps(read)
		before, reads := b.Size(), numbered([]*verify.Op{read})
		r := sent(s.Answer(b, s.vouched(s.Size()-1, mallory, oscar), 0, reads))
		if got := s.accept(b, r); len(got.Reads) != 1 || (b.Size() == before) != c.keeps || (len(r.Vouches) == 0) != c.keeps {
			t.Errorf("%s: from size %d to %d, with %d vouches", c.path, before, b.Size(), len(r.Vouches))
		}
	}
}

func TestAReceiptNeverShrinks(t *testing.T) {
	s, _, b := laggingScene(t)
	first := ask(b, stat("d/f"))
	s.OrderOps(first)
	old := s.atOwnHead(b, first)
	old.Summaries = nil
	s.readAtOwnHead(b, stat("d/f"))
	s.reject(b, old)
	if got := s.accept(b, s.atOwnHead(b, first)); len(got.Reads) != 1 || b.Receipt.Head() != s.History.Head(5) {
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

	kept := s.atOwnHead(b, read)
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

func TestAReceiptBehindTheHeadIsShownAndHasItsPolicy(t *testing.T) {
	s, a, b := laggingScene(t)
	first, second := ask(b, stat("d/g")), ask(b, stat("d/g"))
	s.OrderOps(first, second)
	s.Order(nil)
	s.accept(b, s.jump(b))
	got := s.rejectAll(b, s.atOwnHead(b, first), spoilers{"no header": func(r *proof.Reply) { r.Headers, r.OldHeaders = nil, nil }})
	if got.At.Head() != s.History.Head(4) || got.Reads[0].Answers[0].Entry.Content.Size != 2 {
		t.Errorf("got %+v", got)
	}
	outdated := s.atOwnHead(b, second)
	amendment := a.SignCounted(format.Structure{Op: format.OpAmend, Amendment: team.Amendment(a.Policy, alice, format.Edits{})})
	if s.OrderOps(amendment).Header.Touches != format.TouchesAll {
		t.Error("an epoch with an amendment does not touch everything")
	}
	s.sync(b)
	s.reject(b, outdated)
}

func TestASealCountsOnlyInAnAcceptedEpoch(t *testing.T) {
	s, _, b := laggingScene(t)
	op := b.SignCounted(seal)
	r := s.madeUpReceipt(b, ask(b, stat("d/f")), func(h *format.Header) { h.Counted = format.CountedLeaf(op.Hash, op.Signature, format.Result{}) })
	r.Saves = []proof.SaveReceipt{{Counter: 1, Epoch: r.Receipt.Epoch}}
	s.reject(b, r)
}

func TestEveryLaterHeadMustExtendTheReceipts(t *testing.T) {
	s, _, b := laggingScene(t)
	other := s.fork(3)
	s.Order(nil, format.Hash{1})
	s.readAtOwnHead(b, stat("d/f"))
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
	r := s.madeUpReceipt(b, ask(b, stat("")), func(h *format.Header) { h.Number = 3 })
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
		r := s.madeUpReceipt(b, ask(b, stat("")), func(h *format.Header) { h.Number, h.Policy = 3, policy })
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
	if s.readAtOwnHead(b, stat("d/f")); ask(b, stat("")).View != s.History.Head(2) {
		t.Error("the view is not the stored one")
	}
}

func TestAWindowFollowsItsDeltas(t *testing.T) {
	s, _, b := laggingScene(t)
	var stored verify.Window
	for i := range 12 {
		switch i % 4 {
		case 0, 1:
			s.readAtOwnHead(b, stat("d/f"))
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
		s.readAtOwnHead(b, stat("d/f"))
		twin := *b
		s.readAtOwnHead(b, stat("d/f"))
		want := codec.Encode(&b.Window)
		s.accept(&twin, s.madeUpReceipt(&twin, ask(&twin, stat("d/f")), func(h *format.Header) { h.Files[0]++ }))
		if !bytes.Equal(codec.Encode(&b.Window), want) {
			t.Fatal("the copy has overwritten a summary")
		}
	}
}
