package state_test

import (
	"fmt"
	"reflect"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func after(t *testing.T, changes ...format.Change) *world {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, changes...))
	return w
}

// Every pair of ways for d and d/x to be nothing, a file or a directory.
func TestUnchangedMeansTheSameAnswer(t *testing.T) {
	dir, filler := fx.Do(format.MakeDir, "d"), fx.Write("other", 1)
	var states []*state.State
	for _, changes := range [][]format.Change{
		{filler}, {filler, fx.Write("d", 1)}, {filler, dir}, {filler, dir, fx.Write("d/y", 1)},
		{filler, dir, fx.Write("d/x", 1)}, {filler, dir, fx.Write("d/x", 2)}, {filler, dir, fx.Do(format.MakeDir, "d/x")},
		{filler, dir, fx.Write("d/x", 1), fx.Do(format.MakeDir, "d/y")},
	} {
		states = append(states, after(t, changes...).State)
	}
	for _, name := range []string{"other", "d", "d/x", "d/x/z"} {
		q := format.Query{Path: fx.Path(name)}
		for i, now := range states {
			for j, later := range states {
				a, b := now.Query(new(merkle.Walk), &q), later.Query(new(merkle.Walk), &q)
				clear(a.AncestorHashes)
				clear(b.AncestorHashes)
				same, said := reflect.DeepEqual(a, b), now.Unchanged(new(merkle.Walk), later.Files, []format.Query{q})
				// A file in the way may have been written, and it is not worth knowing that this is no matter.
				if said != same && (said || a.Status != format.NotDir) {
					t.Errorf("%s from state %d to %d: unchanged is %v", name, i, j, said)
				}
			}
		}
	}
}

func TestFilesBesideAPathCostItNothing(t *testing.T) {
	proof := func(beside int) int {
		changes := []format.Change{fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "a/b"), fx.Write("a/b/f", 1)}
		for i := range beside {
			changes = append(changes, fx.Write(fmt.Sprint("f", i), 1), fx.Write(fmt.Sprint("a/f", i), 1))
		}
		s := after(t, changes...)
		var w merkle.Walk
		w.Record()
		s.Query(&w, &format.Query{Path: fx.Path("a/b/f")})
		return len(w.Witness(s.Files))
	}
	if few, many := proof(1), proof(1000); many != few {
		t.Errorf("%d bytes beside one file, and %d beside a thousand", few, many)
	}
}

func TestAPathCannotNameAFilesPlace(t *testing.T) {
	path := format.Path{fx.Path("a")[0].File()}
	if codec.Decode(codec.Encode(&path), new(format.Path)) == nil {
		t.Error("it decodes")
	}
}
