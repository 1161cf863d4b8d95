package verify_test

import (
	"bytes"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// swollen returns a reply that leads to a tally of a multiple of 8 pins, none of them true. Honest vouchers
// accept as many true ones, but those take an epoch each.
func (s scene) swollen(c *verify.Client, pins int) *proof.Reply {
	delta := &format.TallyDelta{Listed: bytes.Repeat([]byte{0xff}, pins/8), Roots: slices.Repeat([]format.Hash{{1}}, pins)}
	tally := fx.Must(format.Tally{}.Plus(delta))
	r := forge(c, s.state(s.Size()), nil, func(h *format.Header) { h.Pins = tally.Pins.Hash() })
	r.Tally = delta
	return r
}

// The servers keep more pins than a note has room for.
func TestASwollenTallyHidesNoFork(t *testing.T) {
	left, right, a, b := forked(t)
	right.read(b, stat("f"))
	left.accept(a, left.swollen(a, 400_000))
	right.accept(b, right.swollen(b, 400_000))
	for _, c := range []*verify.Client{a, b} {
		if asText := len(codec.Encode(c.Note(fs))) * 4 / 3; asText > format.MaxNote {
			t.Fatalf("nobody takes a note of %d bytes", asText)
		}
	}
	if verdict, err := compare(a, b.Note(fs)); verdict == verify.Consistent {
		t.Errorf("the shorter side is told %v: %v", verdict, err)
	}
	_, err := compare(b, a.Note(fs))
	if wantAlarm(t, err).PinConflict == nil || sent(a.Note(fs)).Receipt == nil {
		t.Error("no receipt shows the fork:", err)
	}
}

// A device could not read such a tally from its journal again, and would lose its receipt with it.
func TestATallyBeyondItsLimitIsRefused(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	_, err := a.Accept(s.swollen(a, format.MaxPins+8))
	wantProofError(t, err)
}

// A newcomer has its number from the servers. A pin for Bob would end with his next read on any branch.
func TestAReceiptForAnotherDevicesNumberIsRefused(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	a.Device = bob
	op := ask(a, stat(""))
	s.Ticket(op)
	s.reject(a, s.replay(a, op))
}

// Alice has finished nothing since the fork, so Bob's history holds her receipt. Only the window that she leaves out rules out his.
func TestANoteThatLeavesOutItsWindowIsNeverConsistent(t *testing.T) {
	for _, isSealed := range []bool{false, true} {
		left, a, b := newScene(t), team.Client(alice), team.Client(bob)
		left.read(a, stat("f"))
		if isSealed {
			left.do(a, seal)
		}
		right := left.fork(left.Size())
		right.read(b, stat("f"))
		for left.Size() < right.Size() {
			left.Order(nil)
		}
		left.sync(a)
		left.accept(a, left.swollen(a, 70_000))
		if verdict, err := compare(a, b.Note(fs)); verdict != verify.Forked {
			t.Errorf("sealed %v: the longer side is told %v: %v", isSealed, verdict, err)
		}
		if verdict, err := compare(b, a.Note(fs)); verdict != verify.Unproven || len(b.PendingNotes) == 0 {
			t.Errorf("sealed %v: the shorter side is told %v, and has %d floors: %v", isSealed, verdict, len(b.PendingNotes), err)
		}
	}
}

// A colleague must not be able to raise an alarm by leaving out a pin.
func TestAnExcerptAboutOtherPinsProvesNothing(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.pad(1)
	s.read(b, stat("f"))
	s.pad(100)
	s.accept(a, s.jump(a))
	s.accept(a, s.swollen(a, 70_000))
	note := a.Note(fs, 60_000)
	if note.Window == nil {
		t.Fatal("the note has no excerpt")
	}
	for _, pages := range []format.PinPages{note.Window.SomePins, nil} {
		note.Window.SomePins = pages
		if verdict, err := compare(b, signed(note, a.Key)); verdict != verify.Unproven || err != nil {
			t.Errorf("with %d pages: %v, %v", len(pages), verdict, err)
		}
	}
}
