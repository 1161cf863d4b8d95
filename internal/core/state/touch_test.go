package state_test

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// listedQueries are of each kind that may be answered from before its ticket, at each path that the tests use.
var listedQueries = func() (queries []format.Query) {
	for _, path := range append([]string{"", "a/a/a/below", "d", "d/f"}, fx.Paths...) {
		for _, kind := range []format.QueryKind{format.Stat, format.List, format.Subtree, format.Ping} {
			queries = append(queries, format.Query{Kind: kind, Path: fx.Path(path), Limit: 100})
		}
		for _, kind := range []format.QueryKind{format.Stat, format.List} {
			queries = append(queries, format.Query{Kind: kind, Path: fx.Path(path), Limit: 100, Shallow: true})
		}
	}
	return queries
}()

// dropSums takes out of an answer what a shallow query lets be old.
func dropSums(f *state.Answer) {
	f.Tree, f.Entry.Height, f.Entry.Linked = format.Hash{}, 0, 0
	for i := range f.Children {
		e := f.Children[i].Decode(new(format.Entry))
		e.Height, e.Linked = 0, 0
		f.Children[i].Tree, f.Children[i].Value = format.Hash{}, codec.Encode(e)
	}
}

// listedEpoch makes an epoch, and makes sure that its list meets each query whose answer it has changed.
func (w *world) listedEpoch(orders ...order) []format.Result {
	w.t.Helper()
	before := w.State
	results := w.epoch(orders...)
	list := w.header.Touches
	answer := func(s *state.State, q *format.Query) state.Answer {
		f := s.Query(new(merkle.Walk), q)
		clear(f.AncestorHashes) // their number counts
		if q.Shallow {
			dropSums(&f)
		}
		return f
	}
	for i := range listedQueries {
		q := listedQueries[i : i+1]
		if w.Policy.NeedsLateState(q) || list.MeetsAny(q) {
			continue
		}
		if was, is := answer(before, &q[0]), answer(w.State, &q[0]); !reflect.DeepEqual(was, is) || w.Policy != before.Policy {
			w.t.Fatalf("the list %q does not meet %+v, whose answer has gone from %+v to %+v", list, q[0], was, is)
		}
	}
	return results
}

// The updates mix all actions, with links, over few paths.
func TestAnEpochsListMeetsEveryQueryWhoseAnswerItChanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		draw := func(n int) int { return rapid.IntRange(0, n-1).Draw(t, "n") }
		w.epoch(w.update(1, mkdir("a"), mkdir("b"), mkdir("a/b"), mkdir("b/a"), fx.Write("a/a", 1), fx.HardLink("a/a", "b/a/a")))
		randomUpdate := func() order {
			held := fx.Model{}
			for _, path := range fx.Paths {
				if f := w.Query(new(merkle.Walk), &format.Query{Path: fx.Path(path)}); f.Status == format.OK {
					held[path] = f.Entry
				}
			}
			var changes []format.Change
			for range 1 + draw(2) {
				edit := held.RandomEdit(draw)
				if !edit.Action.Creates() && draw(3) == 0 {
					edit.Change = fx.HardLink(edit.From, fx.Paths[draw(len(fx.Paths))])
				}
				changes = append(changes, edit.Change)
			}
			return w.update(1, changes...)
		}
		for range 30 {
			w.listedEpoch([]order{randomUpdate(), randomUpdate()}[:1+draw(2)]...)
		}
		w.listedEpoch(w.amendment(0, format.Edits{Groups: []format.Group{{Name: "staff"}}}))
	})
}

func TestAListHasOnlyWhatHasChanged(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(1, mkdir("a"), mkdir("b"), fx.Write("a/a", 1), fx.HardLink("a/a", "b/a")))
	refused := w.update(1, fx.Write("c", 1), fx.Write("missing/f", 1))
	w.epoch(refused, w.update(1, fx.Do(format.EnsureDir, "a"), fx.Do(format.Check, "b"), fx.Write("a/a", 2)))
	if want := format.NewTouchList([]format.Touch{format.TouchOf(fx.Path("a/a")), format.TouchOf(fx.Path("b/a"))}); w.header.Touches != want {
		t.Errorf("the list is %q, want %q", w.header.Touches, want)
	}
	if w.epoch(); w.header.Touches != "" {
		t.Errorf("an empty epoch has the list %q", w.header.Touches)
	}
}
