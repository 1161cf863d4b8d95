package verify_test

import (
	"errors"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestReadersWhoNeverSealProveAFork(t *testing.T) {
	for name, isPinned := range map[string]bool{"another root": true, "no root": false} {
		t.Run(name, func(t *testing.T) {
			_, right, a, b := forked(t)
			if !isPinned {
				right.release(b)
			}
			right.read(b, stat("f"))
			exchange(t, a, b, verify.Forked)
			_, err := compare(a, b.Note(fs))
			if wantAlarm(t, err).PinConflict == nil || strings.Contains(err.Error(), "dropped the pin") == isPinned {
				t.Error("the alarm is:", err)
			}
		})
	}
}

// Neither age, a later read nor a revocation ends a pin.
func TestAnOldNoteIsConsistentUntilItsPinEndsAndNeverAnAlarm(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.read(b, stat(""))
	first := b.Note(fs)
	s.read(b, stat(""))
	want := func(n *verify.Note, verdict verify.Verdict) {
		t.Helper()
		s.read(a, stat(""))
		if got, err := compare(a, n); got != verdict || err != nil {
			t.Fatalf("got %v: %v", got, err)
		}
	}
	want(first, verify.Consistent)
	s.release(b)
	want(first, verify.Unproven)
	s.read(b, stat(""))
	revoked := team.Policy.Devices[bob]
	revoked.Revoked = true
	s.amend(a, format.Edits{Devices: []format.Device{revoked}})
	s.release(b)
	want(b.Note(fs), verify.Consistent)
}

func TestPinConflictsThatProveNothing(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.Order(nil)
	s.read(b, stat(""))
	s.read(a, stat(""))
	thinned, anothers := a.Window, *b.Receipt
	thinned.Tally.Pins = format.Pins{}
	anothers.Checkpoint = s.Signed(2)
	for name, x := range map[string]verify.PinConflict{
		"a pin that is there":         {Receipt: *b.Receipt, Window: a.Window, Head: a.Head},
		"a pin that was taken out":    {Receipt: *b.Receipt, Window: thinned, Head: a.Head},
		"a head with no ticket":       {Receipt: anothers, Window: a.Window, Head: a.Head},
		"a receipt beyond the window": {Receipt: *a.Receipt, Window: b.Window, Head: b.Head},
	} {
		if _, err := judge(&verify.Evidence{PinConflict: &x}); err == nil {
			t.Error(name, "convicts")
		}
	}
}

// To hide Alice's fork, the servers need her word that she has passed her pin on Bob's history.
func TestAReleaseIsCheckedLikeAStructure(t *testing.T) {
	for name, spoil := range map[string]func(op *verify.Op, right scene){
		"a view on the other side": func(*verify.Op, scene) {},
		"a forged signature":       func(op *verify.Op, right scene) { op.View = right.History.Head(op.View.Size) },
	} {
		t.Run(name, func(t *testing.T) {
			_, right, a, b := forked(t)
			a.Stored = a.Newest().Head()
			op := a.ReleaseSigner([16]byte{1})()
			spoil(op, right)
			right.Release(op)
			if wantAlarm(t, right.refused(b, right.replay(b))).FalseEpoch == nil {
				t.Error("the epoch is not shown to be false")
			}
		})
	}
}

func TestReplayHoldsAHeaderToTheRulesOfPins(t *testing.T) {
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.read(a, stat(""))
	s.read(b, stat(""))
	s.release(a)
	for name, edit := range map[string]func(*format.Header){
		"another list":     func(h *format.Header) { h.Touches = format.TouchesAll },
		"other pins":       func(h *format.Header) { h.Pins[0]++ },
		"other seen sizes": func(h *format.Header) { h.Seen[0]++ },
		"another roster":   func(h *format.Header) { h.Roster[0]++ },
	} {
		r := s.replay(b)
		edit(&r.Epochs[0].Header)
		if wantAlarm(t, s.refused(b, resign(b, r))).FalseEpoch == nil {
			t.Error(name, "is not shown to be false")
		}
	}
	// Anybody could change these, so they must convict nobody.
	s.rejectAll(b, s.replay(b), spoilers{
		"a drop left out":    func(r *proof.Reply) { r.Epochs[0].Pins.Drops = nil },
		"a pin left out":     func(r *proof.Reply) { r.Epochs[0].Pins.Adds = false },
		"a release left out": func(r *proof.Reply) { r.Epochs[0].Pins.Releases = nil },
	})
	s.reject(b, forge(b, s.state(1), nil, func(h *format.Header) { h.Pinning, h.Listing, h.Vector = false, false, format.Vector{}.FlatHash() }))
}

func TestAnEpochOfTheOldFormAfterPinsIsFalse(t *testing.T) {
	s := newScene(t)
	s.Order(nil)
	r := verify.Replayer{Before: s.History.Frontier(1), Header: s.History.Tip().Header, Policy: team.Policy}
	old := format.Header{Number: 2, Policy: team.Policy.Hash}
	if err := r.Replay(&proof.Epoch{Header: old}); !errors.Is(err, verify.ErrFalseEpoch) {
		t.Error("the replay gives", err)
	}
}

func resume(s scene, admin *verify.Client) {
	settings := admin.Policy.Settings
	settings.Generation++
	s.amend(admin, format.Edits{Settings: &settings})
}

func TestAReceiptThatARestoreCutOffFramesNobody(t *testing.T) {
	left, _, a, b := forked(t)
	resume(left, a)
	spliced := a.Note(fs)
	spliced.Receipt = b.Receipt
	spliced.SignWith(b.Key)
	if verdict, err := compare(a, spliced); verdict == verify.Forked || err != nil {
		t.Errorf("the verdict is %v: %v", verdict, err)
	}
}

// Each side enrols another key as device 5. The later generation's has done more, so its counter and its seen size cover the other's.
func TestADeviceWhoseNumberIsAnothersAfterAResumeHasItsAlarm(t *testing.T) {
	side := func(name string) (scene, *verify.Client, *verify.Client) {
		s, admin, c := newScene(t), team.Client(alice), team.Client(alice)
		c.Device = 5
		c.Key = fx.Key(name)
		s.amend(admin, format.Edits{Devices: []format.Device{{ID: 5, User: 1, Name: name, Key: c.Key.Public()}}})
		s.read(c, stat(""))
		return s, admin, c
	}
	_, _, lost := side("lost")
	kept, admin, other := side("kept")
	resume(kept, admin)
	kept.save(other, fx.Write("f", 1))
	thin := other.Note(fs)
	thin.Roster = nil
	if verdict, _ := compare(lost, signed(thin, other.Key)); verdict != verify.Unproven {
		t.Fatal("without the roster, the verdict is", verdict)
	}
	if verdict, err := compare(lost, other.Note(fs)); verdict != verify.Forked || !errors.As(err, new(*verify.Alarm)) {
		t.Errorf("the verdict is %v: %v", verdict, err)
	}
}

func TestARosterRulesOutOnlyWhatItLacks(t *testing.T) {
	enrol := func(s scene, admin *verify.Client, name string) {
		d := format.Device{ID: format.DeviceID(len(admin.Policy.Devices)), User: 1, Name: name, Key: fx.Key(name).Public()}
		s.amend(admin, format.Edits{Devices: []format.Device{d}})
	}
	s, a, b := newScene(t), team.Client(alice), team.Client(bob)
	s.read(b, stat(""))
	resume(s, a)
	short := a.Note(fs)
	enrol(s, a, "new")
	for reader, n := range map[*verify.Client]*verify.Note{a: short, b: a.Note(fs)} {
		if _, err := compare(reader, n); err != nil {
			t.Error(err)
		}
	}
}

// beforePins returns Alice after the first save of the test vectors, as a release from before pins ended that epoch.
func beforePins(t *testing.T) (*verify.Client, state.State) {
	s, a := newScene(t), team.Client(alice)
	op := a.SignCounted(fx.Update(a.Policy, fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1), fx.Write("d/g", 2)))
	s.OrderOps(op)
	a.Pending = nil
	epoch := (&state.State{Policy: a.Policy}).Begin(new(merkle.Walk), &a.Head.Header, a.Head.Head)
	fx.Must(epoch.Apply(&op.Structure, op.Hash, false))
	r := s.replay(a)
	r.Epochs[0].Header, _ = epoch.EndAs(new(format.Header), nil)
	s.accept(a, resign(a, r))
	if root := a.Head.Head().Root.String(); root != "459b221cb7535ff2e5fbd84051aff0a74ad5ce7eb4abc3909e1e4baeaf156509" {
		t.Fatal("the old history has another root:", root)
	}
	a.Upgrade()
	return a, epoch.State
}

func TestADeviceWithNoReceiptSinceTheUpgradeProvesItsForkAgainstAReader(t *testing.T) {
	a, made := beforePins(t)
	s, b := newScene(t), team.Client(bob)
	s.Order(nil)
	s.save(team.Client(oscar), fx.Write("f", 1))
	read := ask(b, stat("d"))
	s.OrderOps(read)
	s.rejectAll(b, s.jump(b, read), spoilers{"no vector": func(r *proof.Reply) { r.Vector = nil }})
	exchange(t, a, b, verify.Forked)

	// The servers give her a vector that covers his, and no result. He reads on, and gets a tally but no vector.
	made.Vector.Add(oscar.Slot(), 1)
	made.Vector.Add(format.DeclarationsSlot, 1)
	for range 3 {
		s.accept(a, forge(a, made, nil))
		s.Order(nil)
	}
	s.save(team.Client(mallory), fx.Write("f", 2))
	read = ask(b, stat("d"))
	s.OrderOps(read)
	s.NewTally = true
	s.accept(b, bare(s.jump(b, read)))
	exchange(t, a, b, verify.Forked)
}
