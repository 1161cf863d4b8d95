package state_test

import (
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func TestASubtreeStopsAtItsLimitAndSkipsWhatIsKnown(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "a/b"), fx.Do(format.MakeDir, "a/b/c"),
		fx.Write("a/f", 1), fx.Write("a/b/f", 1), fx.Write("a/b/c/f", 1)))
	known := func(dir string) []uint64 {
		return []uint64{format.HashStart(w.look(format.Query{Path: fx.Path(dir)}).Tree)}
	}
	for _, c := range []struct {
		limit   uint16
		known   []uint64
		visited int
		more    bool
	}{{5, nil, 5, false}, {4, nil, 4, true}, {5, known("a/b"), 2, false}, {5, known("a"), 0, false}} {
		got := w.look(format.Query{Kind: format.Subtree, Path: fx.Path("a"), Limit: c.limit, Known: c.known})
		if got.Visited != c.visited || got.More != c.more {
			t.Errorf("%+v: visited %d, and more is %v", c, got.Visited, got.More)
		}
	}
}
