package ledger_test

import (
	"fmt"
	"runtime"
	"testing"

	"forkguard.dev/forkguard/internal/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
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
	fx.Must(s.Archived(size, s.Size(), []format.Query{{Path: fx.Path("small")}}))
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
	openbug.Expect(t)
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
		openbug.Shown(t, "reads of one small entry hold %d MB, in a directory of %d MB", grown>>20, hugeBytes>>20)
	}
}
