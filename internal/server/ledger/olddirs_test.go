package ledger_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

const hugeEntries = 2500
const hugeBytes = hugeEntries * format.MaxXattrs

// hugeStory fills the root with the largest entries, and returns the sizes of ten checkpoints that hold them.
func hugeStory(t *testing.T) (s *story, sizes []uint64) {
	s = newStory(t)
	for first := 0; first < hugeEntries; first += 250 {
		var changes []format.Change
		for i := range 250 {
			c := fx.Write(fmt.Sprint(first+i), 1)
			c.Attr.Xattrs = make([]byte, format.MaxXattrs)
			changes = append(changes, c)
		}
		s.save(changes...)
	}
	for range 10 {
		s.save(fx.Write("small", 1))
		s.checkpoint()
		sizes = append(sizes, s.Size())
	}
	s.save(fx.Write("small", 2))
	s.checkpoint()
	s.Restart()
	return s, sizes
}

func (s *story) readOld(size uint64) {
	fx.Must(s.Archive().OldState(size, s.Size(), []format.Query{{Path: fx.Path("small")}}))
}

func TestOnlyTheLatestOldStatesKeepAHugeDirectoryInMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads hundreds of megabytes")
	}
	s, sizes := hugeStory(t)
	for _, size := range sizes {
		s.readOld(size)
	}
	if kept := s.OldViews(); kept > 2 {
		t.Errorf("%d states are kept, each with its own copy of the directory", kept)
	}
}

func TestASmallReadOfAnOldStateTakesBoundedMemory(t *testing.T) {
	if testing.Short() {
		t.Skip("it reads hundreds of megabytes")
	}
	s, sizes := hugeStory(t)
	live := func() int64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&m)
		return int64(m.HeapAlloc)
	}
	before := live()
	for _, size := range sizes {
		s.readOld(size)
	}
	if grown := live() - before; grown > hugeBytes {
		t.Errorf("reads of one small entry hold %d MB, in a directory of %d MB", grown>>20, hugeBytes>>20)
	}
}

// layeredStory writes and removes hundreds of names over several checkpoints, whose sizes it returns.
// Half of the tags share all but their last bits.
func layeredStory(t *testing.T) (s *story, sizes []uint64, queries []format.Query) {
	s = newStory(t)
	for i := range 400 {
		path := fx.Path(fmt.Sprint(i))
		if i%2 == 0 {
			path[0] = fx.Path("0")[0]
			path[0][len(format.Tag{})-1] = byte(i / 2)
		}
		queries = append(queries, format.Query{Path: path})
	}
	r := rand.New(rand.NewPCG(1, 1))
	exists := map[int]bool{}
	for range 12 {
		var changes []format.Change
		for _, i := range r.Perm(len(queries))[:150] {
			c := fx.Write("x", r.Uint64N(100)+1)
			if exists[i] && r.IntN(2) == 0 {
				c = fx.Do(format.Remove, "x")
			}
			c.Path = queries[i].Path
			exists[i] = c.Action != format.Remove
			changes = append(changes, c)
		}
		s.save(changes...)
		s.checkpoint()
		sizes = append(sizes, s.Size())
	}
	s.save(fx.Write("last", 1))
	s.checkpoint()
	return s, sizes, queries
}

func TestAHugeOldDirectoryGivesTheSameProofsAsAnyOther(t *testing.T) {
	s, sizes, queries := layeredStory(t)
	prove := func() (proofs []byte) {
		s.Restart()
		for _, size := range sizes {
			for _, asked := range [][]format.Query{queries, queries[:1], queries[1:2]} {
				proofs = append(proofs, codec.Encode(fx.Must(s.Archive().OldState(size, s.Size(), asked)))...)
			}
		}
		return proofs
	}
	want := prove()
	for _, leavesPerPass := range []int{1, 49, 1000} {
		ledger.TakeAllDirsForHuge(&s.Options, leavesPerPass)
		if !bytes.Equal(prove(), want) {
			t.Errorf("the proofs differ with %d leaves in a pass", leavesPerPass)
		}
	}
}

func TestEveryOldStateCanBeReadAsAHugeOne(t *testing.T) {
	s, r := newStory(t), rand.New(rand.NewPCG(1, 2))
	s.wander(r, 100)
	s.checkpoint()
	ledger.TakeAllDirsForHuge(&s.Options, 2)
	s.Restart()
	s.review(r)
}

func TestAHugeDirectoryThatIsPrunedDuringAReadIsNotTakenForDamage(t *testing.T) {
	s, sizes, queries := layeredStory(t)
	ledger.TakeAllDirsForHuge(&s.Options, 1000)
	s.Restart()
	fx.Must(s.Archive().OldState(sizes[0], s.Size(), queries[:1]))
	view := fx.Must(s.Past.View(sizes[0]))
	s.Limit(epoch.Limits{Horizon: s.Size()})
	s.checkpoint()
	fx.Must(s.Pruner.Prune(nothing))
	var w merkle.Walk
	view.VisitAll(&w, queries)
	if w.Err() == nil || s.Store.Err() != nil {
		t.Errorf("the read ends with %v, and the ledger with %v", w.Err(), s.Store.Err())
	}
}
