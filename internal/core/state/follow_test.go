package state_test

import (
	"testing"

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
