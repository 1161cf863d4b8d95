package device

import (
	"slices"
	"testing"
	"time"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

// walksWithNoWait reports whether Bob answers a walker with no server and no sync.
func (s *stage) walksWithNoWait(path string) bool {
	_, err := s.bob.Read(s.ended(), ReadRequest{Queries: []format.Query{{Path: fx.Path(path)}}, Leased: true, Walks: true})
	return err == nil
}

func TestWhatAPendingUpdateSendsAWalkerToTheServersFor(t *testing.T) {
	const dir, file, sub, deep, linked = "top/dir", "top/dir/file", "top/dir/sub", "top/dir/sub/deep", "top/dir/sub/linked"
	for name, c := range map[string]struct {
		change   format.Change
		deferred bool
		asked    []string
	}{
		"a removal":         {fx.Do(format.Remove, deep), false, []string{sub, deep, linked}},
		"a removal above":   {fx.Do(format.RemoveTree, sub), false, []string{dir, sub, deep, linked}},
		"a move":            {fx.Move(deep, file), false, []string{dir, file, sub, deep, linked}},
		"another name":      {fx.Write("top/alias", 2), false, []string{linked}},
		"what was deferred": {fx.Do(format.Remove, deep), true, []string{linked}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTreeStage(t)
			draft := Draft{Changes: []format.Change{c.change}}
			if c.deferred {
				draft.Fences = []uint32{s.lease.Fence()}
			}
			fx.Must(s.bob.Submit(s.ctx, func(*state.Policy) (Draft, error) { return draft, nil }))
			if c.deferred && s.inCache(deep) != nil {
				t.Error("a caller with no overlay got an answer")
			}
			for _, path := range []string{dir, file, sub, deep, linked} {
				if asked := !s.walksWithNoWait(path); asked != slices.Contains(c.asked, path) {
					t.Errorf("%s: asked is %v", path, asked)
				}
			}
		})
	}
}

func TestOnlyWhatAnUpdateHasChangedWaitsForItsProof(t *testing.T) {
	withEachBarrier(t, func(t *testing.T, raise barrier) {
		s := newTreeStage(t)
		s.settle(func() { s.bob.sealer.sealAfter = time.Hour })
		fx.Must(s.read(SealFirst(s.ctx, true), leasedStat("top/dir/file")))
		s.stopClock()
		p := s.submit(fx.Do(format.SetAttr, "top/dir/sub"))
		_, lift := raise(s.stage)
		defer lift()
		s.answerFirstRequest(false)
		<-p.Done()
		if s.bob.CachedDir(fx.Path("top/dir/sub")) != nil {
			t.Error("the changed directory was shown")
		}
		if s.bob.CachedDir(fx.Path("top")) == nil {
			t.Error("the way to it was not")
		}
		s.locked(func(*Device) {
			for path, waits := range map[string]bool{"top/dir": true, "top/dir/sub/deep": true, "top/dir/file": false} {
				if size := s.lease.changedFor(fx.Path(path), ownNames); (size == p.saved.Size) != waits {
					t.Errorf("%s rests on size %d, and the update on %d", path, size, p.saved.Size)
				}
			}
		})
	})
}
