package state_test

import (
	"errors"
	"fmt"
	"math"
	"path"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
)

var team = fx.NewTeam(0, 1, 2)

type failer interface {
	Helper()
	Fatalf(string, ...any)
}

// A world is a server's state. Each epoch and each query is done twice: on the
// whole state, and on the witness that this leaves, as a client would.
type world struct {
	*state.State
	t      failer
	header format.Header
}

func newWorld(t failer) *world {
	return &world{&state.State{Policy: team.Policy}, t, state.Genesis(team.Policy)}
}

func (w *world) twice(do func(*state.State, *merkle.Walk) any) {
	w.t.Helper()
	var server, client merkle.Walk
	server.Record()
	want, shown := do(w.State, &server), *w.State
	shown.Files = fx.Must(merkle.NewParser().Parse(server.Witness(w.Files), w.header.Files))
	shown.Registry = fx.Must(merkle.NewParser().Parse(server.Witness(w.Registry), w.header.Registry))
	if got := do(&shown, &client); !reflect.DeepEqual(got, want) || client.Err() != nil {
		w.t.Fatalf("the witness gives %+v (%v), and the state %+v", got, client.Err(), want)
	}
}

// An order is a structure that gets its counter when it is applied.
type order struct {
	format.Structure
	void bool
	lags uint32 // how many of its device's results it was signed without
}

func (w *world) epoch(orders ...order) []format.Result {
	w.t.Helper()
	type outcome struct {
		Header  format.Header
		Results []format.Result
	}
	var (
		after *state.State
		out   outcome
	)
	w.twice(func(s *state.State, walk *merkle.Walk) any {
		e := s.Begin(walk, &w.header, noHistory)
		out = outcome{}
		for _, o := range orders {
			o.Counter, o.Prev = e.Counter(walk, o.Device)+1, e.Device(walk, o.Device).Last
			o.Settled = o.Counter - 1 - o.lags
			out.Results = append(out.Results, fx.Must(e.Apply(&o.Structure, o.Hash(), o.void)))
		}
		if out.Header, _ = e.End(state.Ending{}); after == nil {
			after = &e.State
		}
		return out
	})
	w.State, w.header = after, out.Header
	return out.Results
}

func (w *world) look(q format.Query) (f state.Answer) {
	w.t.Helper()
	w.twice(func(s *state.State, walk *merkle.Walk) any {
		f = s.Query(walk, &q)
		return f
	})
	return f
}

func (w *world) update(by format.DeviceID, changes ...format.Change) order {
	o := order{Structure: fx.Update(w.Policy, changes...)}
	o.Device = by
	return o
}

func (w *world) amendment(by format.DeviceID, e format.Edits) order {
	return order{Structure: format.Structure{Device: by, Op: format.OpAmend, Amendment: team.Amendment(w.Policy, by, e)}}
}

// expect orders o, and makes sure that a refusal changes nothing.
func (w *world) expect(want format.Status, o order) {
	w.t.Helper()
	before := w.header
	if got := w.epoch(o)[0].Status; got != want {
		w.t.Fatalf("got %q, want %q", got, want)
	}
	if want != format.OK && (w.header.Files != before.Files || w.header.Policy != before.Policy) {
		w.t.Fatalf("%q changed the state", want)
	}
}

func TestApplyAgreesWithTheModel(t *testing.T) {
	skip.Slow(t)
	rapid.Check(t, func(t *rapid.T) {
		n := func(limit int) int { return int(rapid.Uint64().Draw(t, "") * 0x9e3779b97f4a7c15 >> 40 % uint64(limit)) }
		w, model := newWorld(t), fx.Model{}
		// Bystanders give the root's trie depth.
		var crowd []format.Change
		for i := range n(40) {
			crowd = append(crowd, fx.Write(fmt.Sprint(i), 1))
		}
		w.expect(format.OK, w.update(2, crowd...))
		var counters [2]uint32
		for range 25 {
			var (
				orders []order
				want   []format.Result
			)
			for range 1 + n(4) {
				by, time := format.DeviceID(n(2)), int64(n(1000))
				counters[by]++
				first, scratch := format.NewStamp(by, counters[by], 0), model
				var edits []fx.Edit
				for range 1 + n(1+n(5)) {
					edits = append(edits, scratch.RandomEdit(n))
					scratch, _ = model.Apply(edits, first, time)
				}
				o := w.update(by, fx.Changes(edits)...)
				o.Update.Time = time
				next, result := model.Apply(edits, first, time)
				model, orders, want = next, append(orders, o), append(want, result)
			}
			if got := w.epoch(orders...); !slices.Equal(got, want) {
				t.Fatalf("got %v, want %v", got, want)
			}
			for _, name := range fx.Paths {
				w.compare(model, name)
			}
		}
	})
}

func (w *world) compare(model fx.Model, name string) {
	want, status := model.Stat(name)
	if f := w.look(format.Query{Path: fx.Path(name)}); f.Status != status || status == format.OK && !reflect.DeepEqual(f.Entry, want) {
		w.t.Fatalf("%s: got %q %+v, want %q %+v", name, f.Status, f.Entry, status, want)
	}
	if status == format.OK && want.Kind != format.Dir {
		status = format.NotDir
	}
	children := slices.DeleteFunc(model.Below(name), func(p string) bool { return path.Dir(p) != name })
	if f := w.look(format.Query{Kind: format.List, Path: fx.Path(name), Limit: 9}); f.Status != status || len(f.Children) != len(children) {
		w.t.Fatalf("%s: %q with %d children, want %q with %v", name, f.Status, len(f.Children), status, children)
	}
}

func TestPages(t *testing.T) {
	w := newWorld(t)
	var changes []format.Change
	for i := range 300 {
		c := fx.Write(fmt.Sprint(i), uint64(i))
		c.Attr.Xattrs = make([]byte, format.MaxXattrs)
		changes = append(changes, c)
	}
	w.expect(format.OK, w.update(1, changes...))
	for limit, want := range map[uint16]int{7: 43, 100: 3, format.MaxPage: 3} {
		q, seen, pages := format.Query{Kind: format.List, Limit: limit}, map[uint64]bool{}, 0
		for more := true; more; pages++ {
			f := w.look(q)
			for _, c := range f.Children {
				seen[c.Decode(new(format.Entry)).Content.Size], q.After = true, &c.Tag
			}
			more = f.More
		}
		if len(seen) != 300 || pages != want {
			t.Errorf("limit %d: %d entries in %d pages", limit, len(seen), pages)
		}
	}
}

func TestStructuresWithoutAPlace(t *testing.T) {
	w := newWorld(t)
	revoked := team.Policy.Devices[2]
	revoked.Revoked = true
	w.expect(format.OK, w.amendment(0, format.Edits{Devices: []format.Device{revoked}}))
	last := w.Device(new(merkle.Walk), 0).Last
	w.Vector.Add(format.DeviceID(1).Slot(), math.MaxUint32)
	for i, c := range []struct {
		s    format.Structure
		want error
	}{
		{format.Structure{Op: format.OpSeal, Counter: 2, Prev: last}, nil},
		{format.Structure{Op: format.OpRead, Counter: 2, Prev: last}, state.ErrNotNext},
		{format.Structure{Op: format.OpSeal, Counter: 1, Prev: last}, state.ErrNotNext},
		{format.Structure{Op: format.OpSeal, Counter: 3, Prev: last}, state.ErrNotNext},
		{format.Structure{Op: format.OpSeal, Counter: 2}, state.ErrNotNext},
		{format.Structure{Op: format.OpSeal, Device: 1}, state.ErrNotNext}, // its counter would wrap around
		{format.Structure{Op: format.OpSeal, Device: 2, Counter: 1}, state.ErrNotEnrolled},
		{format.Structure{Op: format.OpSeal, Device: 3, Counter: 1}, state.ErrNotEnrolled},
	} {
		if _, err := w.Begin(new(merkle.Walk), &w.header, noHistory).Apply(&c.s, c.s.Hash(), false); !errors.Is(err, c.want) {
			t.Errorf("case %d: %v", i, err)
		}
	}
}

func TestVoidTakesAllThatWasSignedInIgnorance(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(1, fx.Write("old", 1)))
	copied, removed := w.update(1, fx.Write("new", 1)), w.update(1, fx.Do(format.Remove, "old"))
	copied.void, removed.lags = true, 1
	w.expect(format.Void, copied)
	w.expect(format.Void, removed)
	w.expect(format.OK, order{Structure: format.Structure{Device: 1, Op: format.OpSeal}, void: true, lags: 2})
	w.expect(format.OK, w.update(2, fx.Write("other", 1)))
	removed.lags = 2 // it knew of the first void, but not of the second
	w.expect(format.Void, removed)
	w.expect(format.OK, w.update(1, fx.Do(format.Remove, "old")))
}

func TestUpdateForOldKeysIsVoid(t *testing.T) {
	w := newWorld(t)
	stale := w.update(1, fx.Write("a", 1))
	w.expect(format.OK, w.amendment(0, format.Edits{Groups: []format.Group{{}}}))
	w.expect(format.OK, stale)
	w.expect(format.OK, w.amendment(0, format.Edits{Keys: []format.ZoneKey{{ID: 1}}}))
	w.expect(format.Void, stale)
}

func TestRenameOntoSomething(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(1, mkdir("a"), mkdir("empty"), mkdir("full"), fx.Write("full/f", 1), fx.Write("f", 1)))
	w.expect(format.NotDir, w.update(1, fx.Move("a", "f")))
	w.expect(format.IsDir, w.update(1, fx.Move("f", "empty")))
	w.expect(format.NotEmpty, w.update(1, fx.Move("a", "full")))
	w.expect(format.OK, w.update(1, fx.Move("full", "empty"), fx.Move("f", "empty/f")))
}

func TestOnlyTheParentsTimesMove(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(1, mkdir("a"), mkdir("a/b")))
	o := w.update(1, fx.Write("a/b/f", 1))
	o.Update.Time = 5
	w.expect(format.OK, o)
	if w.look(format.Query{Path: fx.Path("a")}).Entry.Mtime != 0 || w.look(format.Query{Path: fx.Path("a/b")}).Entry.Mtime != 5 {
		t.Error("the wrong directory's time moved")
	}
	q := &format.Query{Kind: format.List, Path: fx.Path("a")}
	if f := w.look(*q); len(f.Children) > 0 || !f.More {
		t.Errorf("a page of none: %+v", f)
	}
	if q.Limit = 5; len(w.Visit(new(merkle.Walk), q).Children) > 0 {
		t.Error("a server decodes what it only has to prove")
	}
}

func TestARedactedUpdateIsVoid(t *testing.T) {
	w := newWorld(t)
	redacted := w.update(1)
	redacted.Redacted = true
	w.expect(format.Void, redacted)
}

// noHistory stands in for the history, which these tests do not keep.
func noHistory() format.Head { return format.Head{} }
