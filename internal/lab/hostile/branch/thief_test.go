package branch

import (
	"context"
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/client"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/device"
	"forkguard.dev/forkguard/internal/lab/faketime"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// amendAsThief orders an amendment with a key that the servers hold, and reports whether it applied.
func (b *Branch) amendAsThief(key format.PrivateKey, edit func(*Branch) format.Edits) (applied bool) {
	b.Use(func(h *History) {
		p := h.Tip().State.Policy
		id, _ := numberOn(b, key.Public())
		a := &format.Amendment{Number: p.Number + 1, Prev: p.Hash, Signer: id, Edits: edit(b)}
		a.Signature = key.Sign(a.Claim(p.FS))
		s := format.Structure{Device: id, Op: format.OpAmend, Amendment: a, View: h.Head()}
		s.Settled = h.Tip().State.Vector.At(id.Slot())
		s.Counter = s.Settled + 1
		s.Prev = h.Tip().State.Device(new(merkle.Walk), id).Last
		s.Signature = key.Sign(format.StructureClaim(p.FS, s.Hash()))
		applied = h.Order(Random(), format.Counted{Structure: s}).State.Policy != p
	})
	return applied
}

// amendWith is amendAsThief with the root key's help, wherever the edits need that.
func (b *Branch) amendWith(key format.PrivateKey, edit func(*Branch) format.Edits) {
	if b.amendAsThief(key, edit) {
		return
	}
	b.amendAsThief(key, func(*Branch) format.Edits { return format.Edits{} }) // a generation begins on a new policy
	team := fx.Team{Root: b.Root}
	if !b.amendAsThief(key, func(b *Branch) format.Edits { return team.Chartered(policyOf(b), edit(b)) }) {
		panic("the attack was not set up: an amendment did not apply")
	}
}

func admittingThiefsNode(*Branch) format.Edits {
	return format.Edits{Nodes: []format.Node{{ID: 1, Key: fx.Key(thiefsNode).Public(), Addr: "127.0.0.1:1"}}}
}

func (w *world) addSecondNode(admin string) {
	w.as(admin, func(c *client.Client) {
		fx.Must(c.AddNode(w.ctx, client.NodeInfo{Key: fx.Key("second").Public(), Addr: "127.0.0.1:1"}))
	})
}

// hasAlarm reports whether a device has one in its home.
func (w *world) hasAlarm(name string) (alarmed bool) {
	w.command(name, func(_ context.Context, c *client.Client) { alarmed = c.Status().Alarm != nil })
	return alarmed
}

// wantThiefRefused has a stolen key try on a side all that once let it hide a fork.
func (w *world) wantThiefRefused(here *side) {
	w.t.Helper()
	for what, edit := range map[string]func(*Branch) format.Edits{
		"added a node": admittingThiefsNode, "resumed": resumeHere, "appointed a user": appointing(1, true), "enrolled a second device": enrolling(fx.Key("second device").Public(), 0),
	} {
		if here.amendAsThief(w.keyOf("founder"), edit) {
			w.t.Fatal("the thief has", what)
		}
	}
}

// inflate has the thief vouch alone for a longer history, whose vector covers some devices' and has some more counters.
func (w *world) inflate(here *side, more int, names ...string) {
	here.amendWith(w.keyOf("founder"), func(b *Branch) format.Edits {
		settings := policyOf(b).Settings
		settings.Vouchers = 1
		return format.Edits{Settings: &settings}
	})
	here.pad(100)
	var slots []format.Slot
	for _, name := range names {
		slots = append(slots, w.deviceOf(w.keyOf(name).Public()).Slot())
	}
	here.Use(func(h *History) {
		lie := h.Tip().State
		counters := append(make([]uint32, lie.Vector.Len()), slices.Repeat([]uint32{1 << 31}, more)...)
		for slot, counter := range lie.Vector.All() {
			counters[slot] = counter
		}
		counters[format.DeclarationsSlot] += 1000
		for _, slot := range slots {
			counters[slot] += 1000
		}
		lie.Vector = format.VectorOf(counters...)
		h.Forge(lie)
		here.Vouch = func(head format.Head, policy format.Hash) []format.Vouch {
			return []format.Vouch{w.vouch("founder", head, policy)}
		}
	})
}

// bloat adds most of ten megabytes of amendments.
func (here *side) bloat(key format.PrivateKey) {
	escrow := slices.Repeat([]format.Grant{{Wrapped: make([]byte, 100)}}, 9000)
	for range 10 {
		here.amendWith(key, func(*Branch) format.Edits { return format.Edits{Delivery: &format.Delivery{Escrow: escrow}} })
	}
}

// The thief cannot resume, so Alice's note is not stale to Bob, whose own policy shows the fork.
func TestAMadeUpVectorAndALongLineageHideNoFork(t *testing.T) {
	faketime.Test(t, testAMadeUpVectorAndALongLineageHideNoFork)
}

func testAMadeUpVectorAndALongLineageHideNoFork(t *testing.T) {
	if testing.Short() {
		t.Skip("it is about sizes")
	}
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	short := len(w.noteOf("bob"))
	bobs := w.split("bob")
	w.revokeFounder()
	w.wantThiefRefused(bobs)
	bobs.bloat(w.keyOf("founder"))
	w.inflate(bobs, 0, "laptop")
	if long := len(w.noteOf("bob")); long > 2*short {
		t.Errorf("the amendments have taken Bob's note from %d bytes to %d", short, long)
	}
	w.wantOneAlarm("laptop", "bob", w.main, bobs)
}

func TestALongVectorHidesNoFork(t *testing.T) {
	skip.Slow(t)
	faketime.Test(t, testALongVectorHidesNoFork)
}

func testALongVectorHidesNoFork(t *testing.T) {
	if testing.Short() {
		t.Skip("it is about sizes")
	}
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	bobs := w.split("bob")
	w.revokeFounder()
	w.inflate(bobs, 1_000_000, "laptop")
	w.wantOneAlarm("laptop", "bob", w.main, bobs)
}

// Bob's side has a made-up vector, and has revoked Alice. Hers has resumed and has a new node.
func TestAMadeUpVectorHidesNoForkInAStaleNote(t *testing.T) {
	faketime.Test(t, testAMadeUpVectorHidesNoForkInAStaleNote)
}

func testAMadeUpVectorHidesNoForkInAStaleNote(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "carol")
	bobs := w.split("bob")
	w.revokeFounder()
	w.resume("laptop", w.main)
	w.main.amendWith(w.keyOf("laptop"), admittingThiefsNode)
	w.main.signAs(1, thiefsNode)
	bobs.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("laptop").Public())))
	w.inflate(bobs, 0, "laptop", "carol")
	w.wantOneAlarm("carol", "bob", w.main, bobs)
}

// Alice and Bob write their notes on two sides, and the servers then try to bring both into a new generation.
func TestResumesThatMakeBothNotesStaleHideNoFork(t *testing.T) {
	faketime.Test(t, testResumesThatMakeBothNotesStaleHideNoFork)
}

func testResumesThatMakeBothNotesStaleHideNoFork(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "carol")
	key := w.keyOf("founder")
	carols := w.split("carol")
	w.wantThiefRefused(carols)
	w.main.amendWith(key, func(*Branch) format.Edits { return format.Edits{} })
	bobs := w.split("bob")
	ofAlice, ofBob := w.noteOf("laptop"), w.noteOf("bob")

	team := fx.Team{Root: w.Root}
	resume := team.Chartered(policyOf(w.Branch), resumeHere(w.Branch))
	for here, want := range map[*side]bool{w.main: true, bobs: true, carols: false} {
		if applied := here.amendAsThief(key, func(*Branch) format.Edits { return resume }); applied != want {
			t.Fatalf("the charter applies on a side: %v, and it has its base: %v", applied, want)
		}
	}
	w.noteOf("laptop")
	w.noteOf("bob")
	for name, note := range map[string]string{"laptop": ofBob, "bob": ofAlice} {
		if verdict, err := w.compare(name, note); !w.hasAlarm(name) {
			t.Errorf("%s is told %v: %v", name, verdict, err)
		}
	}
}

// Two honest restores make each note stale to its reader. Bob has not reached the servers since the second.
func TestTwoRestoresThatMakeBothNotesStaleRaiseNoAlarm(t *testing.T) {
	faketime.Test(t, testTwoRestoresThatMakeBothNotesStaleRaiseNoAlarm)
}

func testTwoRestoresThatMakeBothNotesStaleRaiseNoAlarm(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob")
	key := w.keyOf("founder")
	w.split("bob").amendWith(key, resumeHere)
	ofBob := w.noteOf("bob")
	if _, err := w.compare("bob", w.noteOf("laptop")); !errors.Is(err, verify.ErrStaleNote) || w.hasAlarm("bob") {
		t.Error("the servers have yet to show Bob the second restore, and he is told:", err)
	}
	w.main.amendWith(key, resumeHere)
	w.main.amendWith(key, resumeHere)
	w.noteOf("laptop")
	if verdict, err := w.compare("laptop", ofBob); !errors.Is(err, verify.ErrCutOff) || !w.goesOn("laptop") {
		t.Errorf("Alice has lost nothing, and is told %v: %v", verdict, err)
	}
}

// Carol reads Alice's note, which is stale to her. Whatever happens before she answers, her own note shows the fork.
func TestWhatHappensDuringAnExchangeHidesNoFork(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(w *world, carols *side){
		"Alice revokes the key that admitted Carol's node": func(w *world, _ *side) { w.revokeFounder() },
		"the founding node signs again":                    func(_ *world, carols *side) { carols.signAs(0, "node") },
		"another node is admitted, and signs": func(w *world, carols *side) {
			carols.amendWith(w.keyOf("founder"), func(*Branch) format.Edits {
				return format.Edits{Nodes: []format.Node{{ID: 2, Key: fx.Key("late").Public(), Addr: "127.0.0.1:2"}}}
			})
			carols.signAs(2, "late")
		},
		"both sides resume": func(w *world, carols *side) {
			for range 2 {
				w.main.amendWith(w.keyOf("founder"), resumeHere)
				carols.amendWith(w.keyOf("founder"), resumeHere)
			}
			w.noteOf("laptop")
		},
	} {
		faketime.Run(t, name, func(t *testing.T) {
			faketime.Parallel(t)
			w := newWorld(t, "laptop", "bob")
			carols := w.split("founder", "bob")
			w.admitThiefsNode("founder")
			w.invite("carol", "bob", "founder")
			w.seat("carol", carols)
			carols.amendWith(w.keyOf("founder"), resumeHere)
			carols.signAs(1, thiefsNode)
			w.noteOf("carol")
			if verdict, err := w.compare("carol", w.noteOf("laptop")); !errors.Is(err, verify.ErrStaleNote) {
				t.Fatal("the attack was not set up:", verdict, err)
			}
			meanwhile(w, carols)
			if verdict, err := w.compare("laptop", w.noteOf("carol")); !w.hasAlarm("laptop") {
				t.Errorf("Alice is told %v: %v", verdict, err)
			}
		})
	}
}

// The servers are honest. Mallory has a copy of the history from before a revocation, and the revoked key. No device
// would follow that to her node, so she signs its head herself. Carol has joined since, and has nothing but her invitation.
func TestAMadeUpBranchRaisesNoAlarm(t *testing.T) { faketime.Test(t, testAMadeUpBranchRaisesNoAlarm) }

func testAMadeUpBranchRaisesNoAlarm(t *testing.T) {
	faketime.Parallel(t)
	w := newWorld(t, "laptop", "bob", "mallory")
	madeUp := w.split("mallory")
	w.revokeFounder()
	w.addSecondNode("laptop")
	w.invite("carol", "laptop", "laptop")
	w.wantThiefRefused(madeUp)
	madeUp.amendWith(w.keyOf("founder"), revoking(w.deviceOf(w.keyOf("laptop").Public())))
	madeUp.signAs(1, thiefsNode)
	mallory := verify.Client{Key: w.keyOf("mallory")}
	mallory.Head = madeUp.checkpoint(madeUp.Size())
	mallory.Policy = policyOf(madeUp.Branch)
	note := device.FormatNote(mallory.HeadNote(mallory.Policy.FS))
	for _, when := range []string{"before she has worked", "after"} {
		if verdict, err := w.compare("carol", note); !errors.Is(err, verify.ErrBadNote) || !w.goesOn("carol") {
			t.Errorf("%s, Carol is told %v: %v", when, verdict, err)
		}
	}
}
