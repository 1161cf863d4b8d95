package state_test

import (
	"testing"

	"pgregory.net/rapid"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestWhatDisplacesADirectory(t *testing.T) {
	for _, c := range []struct {
		change format.Change
		want   bool
	}{
		{fx.Do(format.RemoveTree, "a"), true},
		{fx.Move("a/b", "c"), true},
		{fx.Move("c", "a/b"), true},
		{fx.Do(format.SetAttr, "a"), true},
		{fx.Do(format.SetAttr, "a/b"), false},
		{fx.Do(format.EnsureDir, "a"), false},
		{fx.Do(format.Check, "a"), false},
		{fx.Do(format.Remove, "a/b/f"), false},
		{fx.Move("a/b/f", "c"), false},
		{fx.Do(format.Remove, "c"), false},
	} {
		if got := state.Displaces(&c.change, fx.Path("a/b")); got != c.want {
			t.Errorf("action %d on %d names: got %v", c.change.Action, len(c.change.Path), got)
		}
	}
}

func TestFollowingAnUpdateNeedsOnlyWhatItChanges(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(1, mkdir("dir"), fx.Write("dir/f", 1), fx.Write("out", 1), fx.HardLink("out", "dir/link")))
	cut := state.State{Files: merkle.Stub(w.Files.Hash(), nil, 0), Policy: w.Policy}
	fresh := fx.Write("new", 1)
	fresh.If = format.IfAbsent
	for name, c := range map[string]struct {
		state  *state.State
		change format.Change
		want   bool
	}{
		"a check":                        {&cut, fx.Do(format.Check, "dir/f"), true},
		"a new file elsewhere":           {w.State, fresh, true},
		"a write that may reach a link":  {w.State, fx.Write("out", 2), false},
		"the same, with nothing to show": {&cut, fx.Write("out", 2), false},
	} {
		o := w.update(1, c.change)
		if _, known := c.state.ApplyWithin(&o.Structure, fx.Path("dir")); known != c.want {
			t.Errorf("%s: known is %v", name, known)
		}
	}
}

func TestAHardLinkFillsItsNewName(t *testing.T) {
	link := fx.HardLink("old", "new")
	if !state.MayCreate(&link, fx.Path("new")) || state.MayCreate(&link, fx.Path("old")) {
		t.Error("the wrong name is filled")
	}
}

func TestFollowingAnUpdateGivesTheServersTree(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		dir := fx.Path("top/in")
		names := []string{"top/in/f", "top/in/g", "top/in/a", "top/in/b", "top/in/a/f", "top/in/a/b", "top/in/b/f", "top/in/a/b/f"}
		isClosed := rapid.Bool().Draw(t, "all names are inside")
		if !isClosed {
			names = append(names, "top/out")
		}
		w := newWorld(t)
		w.expect(format.OK, w.update(1, mkdir("top"), mkdir("top/in"), mkdir("top/in/a"), mkdir("top/in/a/b"),
			fx.Write("top/in/f", 1), fx.HardLink("top/in/f", "top/in/a/b/f")))
		for i := range uint64(60) {
			from, to := rapid.SampledFrom(names).Draw(t, "from"), rapid.SampledFrom(names).Draw(t, "to")
			change := rapid.SampledFrom([]format.Change{
				fx.HardLink(from, to), fx.Move(from, to), fx.Write(from, i+2), mkdir(from), fx.Do(format.SetAttr, from), fx.Do(format.RemoveTree, from),
			}).Draw(t, "change")
			placeholder := codec.Encode(&format.Entry{Kind: format.Dir})
			cached := state.State{Files: merkle.Overlay(nil, dir, merkle.Older(w.Files, dir), placeholder), Policy: w.Policy}
			o := w.update(1, fx.Do(format.Check, "top"), change)
			o.Update.Time = int64(i)
			o.Counter = w.Begin(new(merkle.Walk), &w.header, noHistory).Counter(new(merkle.Walk), 1) + 1
			if w.epoch(o)[0].Status != format.OK {
				continue
			}
			files, known := cached.ApplyWithin(&o.Structure, dir)
			if isClosed && !known {
				t.Fatal("it was not followed")
			}
			if known && merkle.Older(files, dir).Hash() != merkle.Older(w.Files, dir).Hash() {
				t.Fatal("the trees differ")
			}
		}
	})
}
