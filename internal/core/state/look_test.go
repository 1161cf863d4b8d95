package state_test

import (
	"fmt"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func after(t *testing.T, changes ...format.Change) *world {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, changes...))
	return w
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
