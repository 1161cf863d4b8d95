package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// A walk that is never released would keep every later state alive too, and a
// view that is kept for a listing must not outlive its memory.
func TestOldStatesLeaveMemoryAndAreStillProved(t *testing.T) {
	s := newStory(t)
	for i := range 40 {
		s.save(fx.Write(fmt.Sprint(i), 1))
	}
	old, path := s.History.Tip(), fx.Path("7")
	size, page := old.Size(), []format.Query{{Kind: format.List, Limit: 5}, {Path: path}}
	ask := func() string {
		return fmt.Sprint(
			s.readAt(size, page...),
			codec.Encode(fx.Must(s.Archive().OldState(size, size, page))), codec.Encode(fx.Must(s.Past.Replay(size-3))),
			codec.Encode(fx.Must(s.Archive().Trace(size, size, path))), codec.Encode(fx.Must(s.Archive().Compare([2]uint64{size - 9, size}, size, nil, nil))),
		)
	}
	if old.Stat(path).Content.Size != 1 || old.Device(0).Last != s.writer.Last {
		t.Error("the shortcuts find something else")
	}
	want := ask()
	for i := range 4500 {
		s.OrderOps(s.writer.SignCounted(fx.Update(team.Policy, fx.Write(fmt.Sprint(i%50), uint64(i)))))
		if i%100 == 0 {
			s.checkpoint()
			s.catchUp(s.writer)
		}
		if i%30 == 0 && ask() != want {
			t.Fatalf("after %d more epochs the proofs differ", i)
		}
	}
	var w merkle.Walk
	if old.State.Query(&w, &page[1]); !errors.Is(w.Err(), triestore.ErrGone) {
		t.Errorf("the old state is still in memory: %v", w.Err())
	}
}
