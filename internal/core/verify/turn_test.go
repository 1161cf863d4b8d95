package verify_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// again makes a read of the file once more, with honest servers.
func (v *vault) again(first verify.ReadResult) verify.ReadResult {
	op := ask(v.bob, stat("keys/f"))
	op.Began = first.Began
	v.OrderOps(op)
	return v.accept(v.bob, v.replay(v.bob, op)).Reads[0]
}

// place gives Bob the true proof of each view that he is owed.
func (v *vault) place() {
	for _, view := range v.bob.UnprovedViews {
		fx.Must(0, v.bob.ConfirmLinkView(view, v.bob.Head.Head(), v.History.ConsistencyProof(view.Size, v.bob.Size())))
	}
}

func TestAReadWaitsForOneTurnAtMost(t *testing.T) {
	v := newVault(t, 1)
	v.read(v.bob, stat("keys/f"))
	s := v.announce(99)
	first := v.read(v.bob, stat("keys/f"))
	if !first.Again || !v.again(first).Again || !v.read(v.bob, stat("keys")).Again || v.read(v.bob, stat("other")).Again {
		t.Fatal("the reads that wait are not those of the directory")
	}
	v.link(s)
	s = v.announce(99)
	if r := v.again(first); r.Again || !r.NeedsViewProofs || r.Answers[0].Entry.Content.Size != 2 {
		t.Fatalf("got %+v", r)
	}
	v.link(s)
	v.read(v.bob, stat("keys/f"))
	if v.place(); v.read(v.bob, stat("keys/f")).NeedsViewProofs {
		t.Error("a view is still owed")
	}
}

func TestAReadInTheEpochOfAnAnnouncementNeedNotWait(t *testing.T) {
	v := newVault(t, 0)
	op := ask(v.bob, stat("keys/f"))
	v.OrderOps(v.alice.SignCounted(fx.Announce(v.alice.Policy, 1, 9)), op)
	if v.accept(v.bob, v.replay(v.bob, op)).Reads[0].Again {
		t.Error("it waits")
	}
}

func TestALapsedLinkCannotBeShownToThoseWhoWaitedForIt(t *testing.T) {
	v := newVault(t, 0)
	s := v.announce(3)
	lapsed := format.PlacedLink{ChainLink: *v.alice.SignCounted(s).Update.Link}
	first := v.read(v.bob, stat("keys/f"))
	if !first.Again || v.again(first).Again {
		t.Fatal("the turn does not last for two more epochs")
	}
	other := newVault(t, 1) // the same update, where it was in time
	lapsed.Epoch = v.bob.Size()
	v.alarms(withLinks(other.states[1], lapsed), "keys/f")
}

func TestOutsidersCannotHideAnUpdateAndShowItLater(t *testing.T) {
	for name, turn := range map[string]func(now uint64) format.Reservation{
		"no turn":                func(uint64) format.Reservation { return format.Reservation{} },
		"a turn that has lapsed": func(now uint64) format.Reservation { return format.Reservation{Until: now} },
		"a turn that is redated": func(now uint64) format.Reservation { return format.Reservation{Epoch: now, Until: now + 9} },
	} {
		t.Run(name, func(t *testing.T) {
			v := newVault(t, 0)
			v.write()
			link := v.links[0]
			for v.bob.Size() <= link.View.Size {
				shown := turn(v.bob.Size())
				if fx.Must(v.show(record(v.states[0], 't', 1, 0, &shown), "keys/f")).Reads[0].Again {
					t.Fatal("the read has not finished")
				}
			}
			v.alarms(v.states[1], "keys/f")
			link.Epoch = v.bob.Size()
			v.alarms(withLinks(v.states[1], link), "keys/f")
			link.View = v.bob.Head.Head()
			v.alarms(withLinks(v.states[1], link), "keys/f")
		})
	}
}

// A read that began earlier, and ends last, must not make the client forget.
func TestASlowReadDoesNotUncoverALaterOne(t *testing.T) {
	v := newVault(t, 0)
	v.write()
	for range 5 {
		fx.Must(v.show(v.states[0], "keys/f"))
	}
	slow := ask(v.bob, stat("keys/f"))
	slow.Began = 1
	v.accept(v.bob, forge(v.bob, v.states[0], slow))
	v.alarms(v.states[1], "keys/f")
}

// Epochs on a fork can be numbered so that a late read looks early.
func TestAHiddenUpdateCannotComeFromAnotherHistory(t *testing.T) {
	v := newVault(t, 0)
	v.write()
	view, fork := v.links[0].View, new(proof.Consistency)
	fx.Must(v.show(v.states[0], "keys/f"))
	for v.bob.Size() < view.Size {
		fx.Must(v.show(v.states[0], "other"))
	}
	fork.Frontier = v.bob.Head.Frontier()
	if a := fx.Must(v.show(v.states[1], "keys/f")); !a.Reads[0].NeedsViewProofs || len(sent(&v.bob.Progress).UnprovedViews) != 1 {
		t.Fatal("nothing is owed")
	}
	head := v.bob.Head.Head()
	fork.After = []format.Hash{v.bob.Head.Header.Leaf()}
	wantProofError(t, v.bob.ConfirmLinkView(view, head, v.History.ConsistencyProof(view.Size, head.Size)))
	wantProofError(t, v.bob.ConfirmLinkView(view, head, &proof.Consistency{Frontier: v.bob.Head.Frontier()}))
	wantAlarm(t, v.bob.ConfirmLinkView(view, head, fork))
}

func TestALinkCannotBeDatedInTheFuture(t *testing.T) {
	v := newVault(t, 1)
	v.read(v.bob, stat("keys/f"))
	root := v.links[0].Root
	ending := func(l format.PlacedLink) state.State {
		return withLinks(v.states[1], l, format.PlacedLink{ChainLink: *v.signed(alice, &l, root)})
	}
	v.alarms(ending(format.PlacedLink{ChainLink: *v.signed(alice, &v.links[0], root), Epoch: 99}), "keys/f")
	v.alarms(ending(format.PlacedLink{ChainLink: *team.Link(alice, 1, &v.links[0], root, format.Head{Size: 99})}), "keys/f")
	v.alarms(withLinks(v.states[1], format.PlacedLink{ChainLink: *v.signed(alice, &v.links[0], root), Epoch: 99}), "keys/f")
}

func TestOnlyTheFirstOfSeveralLinksIsOwed(t *testing.T) {
	v := newVault(t, 0)
	v.read(v.bob, stat("keys/f"))
	v.write()
	v.write()
	if v.read(v.bob, stat("keys/f")); len(v.bob.UnprovedViews) != 1 || v.bob.UnprovedViews[0] != v.links[0].View {
		t.Errorf("got %v", v.bob.UnprovedViews)
	}
}

func TestWhatIsOwedHasABound(t *testing.T) {
	v := newVault(t, 0)
	for n := 0; !v.read(v.bob, stat("keys/f")).Again; n++ {
		if v.write(); n > 100 {
			t.Fatalf("%d views are owed", len(v.bob.UnprovedViews))
		}
	}
	owed := sent(&v.bob.Progress).UnprovedViews
	if fx.Must(0, v.bob.ConfirmLinkView(owed[0], v.bob.Head.Head(), v.History.ConsistencyProof(owed[0].Size, v.bob.Size()))); len(v.bob.UnprovedViews) != len(owed)-1 {
		t.Errorf("one proof took %d views to %d", len(owed), len(v.bob.UnprovedViews))
	}
	if v.place(); v.read(v.bob, stat("keys/f")).Again {
		t.Error("the read does not go on")
	}
}

// The link's view lacks that read's ticket, and honest servers must get away with it.
func TestAReadAboveATurnNeitherWaitsNorDatesTheLink(t *testing.T) {
	v := newVault(t, 1)
	v.read(v.bob, stat("keys/f"))
	s := v.announce(99)
	if v.read(v.bob, stat("")).Again || v.read(v.bob, format.Query{Kind: format.List, Limit: 9}).Again {
		t.Fatal("it waits")
	}
	v.link(s)
	if f := v.read(v.bob, stat("keys/f")).Answers[0]; f.Entry.Content.Size != 2 {
		t.Errorf("got %+v", f)
	}
}
