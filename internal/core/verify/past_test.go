package verify_test

import (
	"fmt"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/core/verify"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var founding = [2]*state.Policy{team.Policy, team.Policy}

// told returns a history of 8 epochs: d/f is written in epochs 1, 3 and twice in
// 4, moved away with its directory in 5, and back in 6.
func told(t testing.TB) (scene, *verify.Client) {
	s, a := newScene(t), team.Client(alice)
	s.save(a, fx.Do(format.MakeDir, "d"), fx.Write("d/f", 1), fx.Write("g", 1))
	s.save(a, fx.Write("g", 2))
	s.save(a, fx.Write("d/f", 2))
	s.OrderOps(a.SignCounted(fx.Update(a.Policy, fx.Write("d/f", 3), fx.Write("g", 3), fx.Do(format.Check, "d/f"), fx.Write("d/f", 4))),
		a.SignCounted(fx.Update(a.Policy, fx.Write("d/f", 9), fx.Do(format.Remove, "absent"))))
	s.save(a, fx.Move("d", "e"))
	s.save(a, fx.Move("e", "d"))
	s.save(a, fx.Write("g", 4))
	return s, a
}

func TestTrace(t *testing.T) {
	s, a := told(t)
	head, path := a.Head.Head(), fx.Path("d/f")
	var sizes []uint64
	for at := head.Size; at > 1; {
		traced := fx.Must(verify.Trace(sent(fx.Must(s.Archive().Trace(at, head.Size, path))), head, at, founding, path))
		for _, r := range slices.Backward(traced.Revisions) {
			if sizes = append(sizes, 0); r.Child != nil {
				sizes[len(sizes)-1] = r.Child.Entry.Content.Size
			}
		}
		at = traced.Size
	}
	if want := []uint64{4, 0, 4, 3, 2, 1}; !slices.Equal(sizes, want) {
		t.Fatalf("got %v, want %v", sizes, want)
	}
	if traced := fx.Must(verify.Trace(fx.Must(s.Archive().Trace(8, 8, fx.Path("g/x"))), head, 8, founding, fx.Path("g/x"))); traced.Empty || traced.Before.Child != nil || len(traced.Revisions) > 0 {
		t.Errorf("below a file: %+v", traced)
	}

	trace := func(at uint64) *proof.Trace { return sent(fx.Must(s.Archive().Trace(at, 8, path))) }
	then := func(tr *proof.Trace, at uint64) {
		old := trace(at)
		tr.Then, tr.Epoch, tr.Counted = old.Then, old.Epoch, old.Counted
	}
	for name, c := range map[string]struct {
		at    uint64
		spoil func(*proof.Trace)
	}{
		"another size":           {3, func(tr *proof.Trace) { tr.Now = trace(2).Now }},
		"a made-up start":        {4, func(tr *proof.Trace) { tr.Then.Header.Tickets[0]++ }},
		"a made-up epoch":        {4, func(tr *proof.Trace) { tr.Epoch.Header.Tickets[0]++ }},
		"a made-up structure":    {5, func(tr *proof.Trace) { tr.Counted = tr.Counted[:1] }},
		"a version left out":     {4, func(tr *proof.Trace) { then(tr, 2) }},
		"a move left out":        {8, func(tr *proof.Trace) { then(tr, 5) }},
		"no witness of nothing":  {6, func(tr *proof.Trace) { tr.Now.Files = nil; tr.Then = tr.Now; tr.Epoch = nil }},
		"a start after the end":  {2, func(tr *proof.Trace) { tr.Then, tr.Epoch = trace(3).Now, nil }},
		"an epoch out of place":  {2, func(tr *proof.Trace) { past := fx.Must(s.Past.HeaderProof(0, 8)); tr.Epoch, tr.Counted = &past, nil }},
		"a part of the witness":  {5, func(tr *proof.Trace) { tr.Then = trace(4).Now }},
		"no change, though some": {4, func(tr *proof.Trace) { tr.Epoch = nil }},
	} {
		t.Run(name, func(t *testing.T) {
			tr := trace(c.at)
			c.spoil(tr)
			_, err := verify.Trace(tr, head, c.at, founding, path)
			wantProofError(t, err)
		})
	}
}

func TestTraceTakesOnlyTheNextEpoch(t *testing.T) {
	s, a, path := newScene(t), team.Client(alice), fx.Path("f")
	s.save(a, fx.Write("f", 1))
	s.Order(nil)
	s.Order(nil)
	queries, later := []format.Query{{Path: path}}, fx.Must(s.Past.HeaderProof(3, 4))
	tr := &proof.Trace{Now: *fx.Must(s.Archive().OldState(4, 4, queries)), Then: *fx.Must(s.Archive().OldState(2, 4, queries)), Epoch: &later}
	_, err := verify.Trace(tr, s.History.Head(4), 4, founding, path)
	wantProofError(t, err)
}

func TestTraceThroughAnAmendment(t *testing.T) {
	s, a, path := newScene(t), team.Client(alice), fx.Path("f")
	closed := team.Policy.Rules[0]
	closed.Writers = format.UserSet{}
	s.amend(a, format.Edits{Rules: []format.Rule{closed}})
	before := a.Policy
	opened := team.Amendment(before, alice, format.Edits{Rules: team.Policy.Rules})
	s.OrderOps(a.SignCounted(format.Structure{Op: format.OpAmend, Amendment: opened}), a.SignCounted(fx.Update(before, fx.Write("f", 1))))
	s.sync(a)
	if traced, err := verify.Trace(fx.Must(s.Archive().Trace(3, 3, path)), a.Head.Head(), 3, [2]*state.Policy{before, a.Policy}, path); err != nil || len(traced.Revisions) != 1 {
		t.Errorf("got %+v, %v", traced, err)
	}
}

// Vouchers can have a false epoch accepted, but not a version put in a writer's name.
func TestTraceOfAFalseEpoch(t *testing.T) {
	path := fx.Path("f")
	for name, spoil := range map[string]func(*proof.Epoch){
		"unsigned":     func(e *proof.Epoch) { e.Counted[0].Structure.Signature[0]++ },
		"another tree": func(e *proof.Epoch) { e.Counted[0].Structure.Update.Changes[1].Content.Size++ },
		"a refused one": func(e *proof.Epoch) {
			e.Counted = append(e.Counted, format.Counted{Structure: fx.Update(team.Policy, fx.Do(format.Remove, "x"))})
		},
		"a bad amendment": func(e *proof.Epoch) {
			e.Counted = append(e.Counted, format.Counted{Structure: format.Structure{Op: format.OpAmend, Amendment: new(format.Amendment)}})
		},
	} {
		s, a := newScene(t), team.Client(alice)
		s.save(a, fx.Write("f", 1), fx.Write("g", 1))
		tr, e := sent(fx.Must(s.Archive().Trace(2, 2, path))), sent(fx.Must(s.Past.Replay(1)))
		if spoil(e); name == "another tree" {
			first := &e.Counted[0].Structure
			first.Signature = a.Key.Sign(format.StructureClaim(fs, first.Hash()))
		}
		recount(e)
		line := s.History.Frontier(1)
		line.Append(&e.Header)
		tr.Now.Header, tr.Epoch.Header, tr.Counted, tr.Then.After = e.Header, e.Header, e.Counted, []format.Hash{e.Header.Leaf()}
		_, err := verify.Trace(tr, line.Head(), 2, founding, path)
		wantProofError(t, err)
	}
}

func TestRecords(t *testing.T) {
	s, a := told(t)
	head := a.Head.Head()
	records := func(from, to uint64) *proof.Records { return sent(fx.Must(s.Past.Records(from, to, 8))) }
	if err := verify.Records(records(2, 6), head, 2, 6); err != nil {
		t.Fatal(err)
	}
	short, madeUp := records(2, 6), records(2, 6)
	short.Epochs[2].Counted = short.Epochs[2].Counted[:1]
	madeUp.Epochs[0].Header.Files[0]++
	for _, bad := range []*proof.Records{records(1, 6), records(2, 5), short, madeUp} {
		wantProofError(t, verify.Records(bad, head, 2, 6))
	}
	misnumbered := &proof.Records{Epochs: []proof.Record{{Header: format.Header{Number: 5}}}}
	wantProofError(t, verify.Records(misnumbered, format.Head{Size: 1, Root: misnumbered.Epochs[0].Header.Leaf()}, 0, 1))
}

func TestStaysEmpty(t *testing.T) {
	for i, c := range []struct {
		change format.Change
		status format.Status
		fills  bool
	}{
		{fx.Write("d/f", 1), format.OK, true}, {fx.Move("e", "d"), format.OK, true}, {fx.Write("d/f", 1), format.Denied, false},
		{fx.Write("d", 1), format.OK, false}, {fx.Do(format.Check, "d/f"), format.OK, false},
		{fx.Move("d", "d"), format.OK, false}, {fx.Move("d", "e"), format.OK, false},
	} {
		e := &proof.Record{Counted: []format.Counted{{Structure: fx.Update(team.Policy, c.change), Result: format.Result{Status: c.status}}}}
		if err := verify.StaysEmpty(e, fx.Path("d/f")); (err != nil) != c.fills {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestCompareStates(t *testing.T) {
	s, a := newScene(t), team.Client(alice)
	var changes []format.Change
	for i := range 600 {
		changes = append(changes, fx.Write(fmt.Sprint(i), 1))
	}
	s.save(a, changes...)
	head, sizes := a.Head.Head(), [2]uint64{1, 2}
	good := fx.Must(s.Archive().Compare(sizes, 2, nil, nil))
	page, more, err := verify.Compare(good, head, sizes, founding, nil, nil)
	if err != nil || !more {
		t.Fatalf("%d differences, %v", len(page), err)
	}
	after := &page[len(page)-1][1].Tag
	if rest, more, err := verify.Compare(fx.Must(s.Archive().Compare(sizes, 2, nil, after)), head, sizes, founding, nil, after); err != nil || more || len(page)+len(rest) != 600 {
		t.Fatalf("%d more, %v", len(rest), err)
	}
	_, _, err = verify.Compare(good, head, sizes, founding, nil, after)
	wantProofError(t, err)
	_, _, err = verify.Compare(good, head, [2]uint64{2, 2}, founding, nil, nil)
	wantProofError(t, err)
}

func TestWithholdingNeedsAHorizon(t *testing.T) {
	p := *team.Policy
	p.Snapshots = []format.Snapshot{{Name: "kept", Size: 3}}
	if verify.CheckExpired(4, 5, &p) != nil || verify.CheckHistoryStart(5, 5) != nil {
		t.Error("what has expired must still be shown")
	}
	wantProofError(t, verify.CheckExpired(5, 5, &p))
	wantProofError(t, verify.CheckExpired(3, 5, &p))
	wantProofError(t, verify.CheckHistoryStart(6, 5))
}
