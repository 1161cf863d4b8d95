package pack

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func dropAll(s *Store, blocks []Block) {
	for _, b := range blocks {
		s.Drop(b.Hash, time.Now().Add(time.Hour))
	}
}

// The power is cut before every operation of a wipe, and after it.
func TestWipedBlocksStayAwayAndNoCrashListsOne(t *testing.T) {
	mem, rng := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	var mu sync.Mutex
	var crashes []*vfs.MemFS
	s := mustOpen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		for _, percent := range []int{0, 50, 100} {
			if crashes != nil {
				crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rng}))
			}
		}
		return nil
	})))
	kept, garbage := newBlocks(20, 3000), newBlocks(3, 3000)
	must(t, s.Put(slices.Concat(garbage[:1], kept[:10], garbage[1:], kept[10:])))
	dropAll(s, garbage)
	crashes = []*vfs.MemFS{}
	must(t, s.Wipe(t.Context(), unpaced))
	crashes = append(crashes, mem.CrashClone(vfs.CrashCloneCfg{}))
	for i, disk := range crashes {
		s := mustOpen(t, disk)
		if listed := int(s.Count()); lost(t, s, kept) > 0 || listed != len(kept)+len(garbage)-lost(t, s, garbage) {
			t.Fatalf("after cut %d of %d, a block is lost, or is listed though it is gone", i, len(crashes))
		}
		must(t, s.Close())
	}

	s = mustOpen(t, crashes[len(crashes)-1])
	defer s.Close()
	data := make([]byte, s.file(1).length())
	_, err := s.file(1).readAt(data, 0)
	must(t, err)
	for _, b := range garbage {
		if s.Has(b.Hash) || bytes.Contains(data, b.Data[:16]) {
			t.Error("a wiped block is still there")
		}
	}
}

func TestWipedBlocksCountAsGarbage(t *testing.T) {
	s := mustOpen(t, vfs.NewMem())
	defer s.Close()
	blocks := newBlocks(10, 3000)
	must(t, s.Put(blocks))
	for i := range 3 {
		dropAll(s, blocks[i:i+1])
		must(t, s.Compact(t.Context(), unpaced))
		must(t, s.Wipe(t.Context(), unpaced))
	}
	if _, size := s.Usage(); size != 7*(headerSize+3000) || lost(t, s, blocks[3:]) > 0 {
		t.Errorf("seven blocks take %d bytes, or one is lost", size)
	}
}

// A sweep that has found no garbage must not cost a lookup for every block.
func TestPacksWithNoGarbageAreNotListed(t *testing.T) {
	var tablesRead atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".table") {
			tablesRead.Add(1)
		}
		return nil
	}))
	s := fx.Must(Open(fs, "/blocks"))
	for i := range byte(10) {
		fx.Must(0, s.Put([]Block{{Hash: format.BlockHash([]byte{i}), Data: []byte{i}}}))
	}
	fx.Must(0, s.Close())
	s = fx.Must(Open(fs, "/blocks"))
	defer s.Close()
	lists := func() bool {
		before, free := tablesRead.Load(), func(context.Context, int) error { return nil }
		fx.Must(0, errors.Join(s.Compact(t.Context(), free), s.Wipe(t.Context(), free)))
		return tablesRead.Load() > before
	}
	if lists() {
		t.Error("a pack was listed after a start")
	}
	if s.Drop(format.BlockHash([]byte{0}), time.Now().Add(time.Hour)); !lists() {
		t.Error("a pack with garbage was not listed")
	}
	if lists() {
		t.Error("a pack was listed again after its garbage had been wiped")
	}
}

func TestNoCrashBringsBackACompactedPack(t *testing.T) {
	mem := vfs.NewCrashableMem()
	s, blocks := mustOpen(t, mem), newBlocks(4, 100)
	must(t, s.Put(blocks))
	dropAll(s, blocks)
	must(t, s.Compact(t.Context(), unpaced))
	if after := mustOpen(t, mem.CrashClone(vfs.CrashCloneCfg{})); after.Count() > 0 {
		t.Errorf("%d blocks are back", after.Count())
	}
}
