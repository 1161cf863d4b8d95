package pack

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t testing.TB, fs vfs.FS) *Store {
	t.Helper()
	s, err := Open(fs, "/blocks")
	must(t, err)
	return s
}

func newBlock(size int) Block {
	data := make([]byte, size+8)
	for i := 0; i < size; i += 8 {
		order.PutUint64(data[i:], rand.Uint64())
	}
	return Block{Hash: format.BlockHash(data[:size]), Data: data[:size], Used: time.Now()}
}

func newBlocks(n, size int) (blocks []Block) {
	for range n {
		blocks = append(blocks, newBlock(size))
	}
	return blocks
}

// lost counts the blocks that cannot be read.
func lost(t *testing.T, s *Store, blocks []Block) (n int) {
	t.Helper()
	for _, b := range blocks {
		if got, err := s.Get(b.Hash); err != nil {
			n++
		} else if !bytes.Equal(got, b.Data) {
			t.Fatal("Get returned the wrong bytes")
		}
	}
	return n
}

func unpaced(context.Context, int) error { return nil }

// The power is cut before every single operation on the disk.
func TestPowerLossAtEveryStep(t *testing.T) {
	mem := vfs.NewCrashableMem()
	var mu sync.Mutex
	var promised []Block
	type crash struct {
		disk     *vfs.MemFS
		promised []Block
	}
	var crashes []crash
	rng := rand.New(rand.NewPCG(1, 1))
	s := mustOpen(t, errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			cut := vfs.CrashCloneCfg{UnsyncedDataPercent: len(crashes) % 2 * 50, RNG: rng}
			crashes = append(crashes, crash{mem.CrashClone(cut), promised})
		}
		return nil
	})))
	promise := func(blocks []Block) {
		mu.Lock()
		defer mu.Unlock()
		promised = slices.Concat(promised, blocks)
	}
	for range 4 {
		put, garbage := append(newBlocks(2, 3000), newBlock(Small+1)), append(newBlocks(8, 3000), newBlock(3*Small))
		must(t, s.Put(put))
		promise(put)
		claimed, synced := newBlocks(1, 5000), newBlocks(1, 5000)
		must(t, s.Write(claimed))
		if s.Claim(claimed[0].Hash, time.Now()) {
			promise(claimed)
		}
		must(t, s.Write(slices.Concat(garbage, synced)))
		must(t, s.Sync())
		promise(synced)
		for _, b := range garbage {
			s.Drop(b.Hash, time.Now().Add(time.Hour))
		}
		must(t, s.Compact(t.Context(), unpaced))
	}
	if blocks, size := s.Usage(); blocks != 20 || size > 8*Small {
		t.Errorf("%d blocks take %d bytes", blocks, size)
	}
	must(t, s.Close())
	for i, c := range crashes {
		s := mustOpen(t, c.disk)
		if n := lost(t, s, c.promised); n > 0 {
			t.Fatalf("cut %d of %d lost %d blocks", i, len(crashes), n)
		}
		must(t, s.Close())
	}
}

func TestDamageCostsOnlyTheBlocksItHits(t *testing.T) {
	for _, names := range [][]string{{"1.pack1"}, {"1.pack1.table"}, {"1.pack1", "1.pack1.table"}} {
		for offset := 0; offset < 240; offset += 3 {
			fs, blocks := vfs.NewMem(), newBlocks(10, 100)
			s := mustOpen(t, fs)
			must(t, errors.Join(s.Put(blocks), s.Close()))
			for _, name := range names {
				data, err := fs.UnsafeGetFileDataBuffer("/blocks/" + name)
				must(t, err)
				data[offset] ^= 4
			}
			s = mustOpen(t, fs)
			if n := lost(t, s, blocks); n > 1 || n == 1 && names[0] != "1.pack1" {
				t.Fatalf("a bit at %d of %v lost %d blocks", offset, names, n)
			}
			must(t, errors.Join(s.Put(blocks), s.Close()))
			if s = mustOpen(t, fs); lost(t, s, blocks) > 0 {
				t.Fatal("the damaged copy came back in place of the new one")
			}
			must(t, s.Close())
		}
	}
}

func TestFailedWritesAndSyncsAreNeverAcknowledged(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpFileWriteAt, errorfs.OpFileSyncData} {
		var failing atomic.Bool
		mem := vfs.NewCrashableMem()
		s := mustOpen(t, failingSyncs{errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == kind {
				return syscall.ENOSPC
			}
			return nil
		})), func() bool { return failing.Load() && kind == errorfs.OpFileSyncData }})
		blocks := newBlocks(4, 100)
		must(t, s.Put(blocks[:2]))
		failing.Store(true)
		if err := s.Put(blocks[2:]); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("got %v from a failing disk", err)
		}
		failing.Store(false)
		if s.Claim(blocks[2].Hash, time.Now()) {
			t.Error("a block that failed is called durable")
		}
		must(t, s.Put(blocks[2:]))
		if lost(t, mustOpen(t, mem.CrashClone(vfs.CrashCloneCfg{})), blocks) > 0 {
			t.Error("blocks were lost")
		}
	}
}

// errorfs leaves SyncData alone.
type failingSyncs struct {
	vfs.FS
	fail func() bool
}

type failingFile struct {
	vfs.File
	fail func() bool
}

func (fs failingSyncs) Create(name string, c vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, c)
	return failingFile{f, fs.fail}, err
}

func (f failingFile) SyncData() error {
	if f.fail() {
		return syscall.ENOSPC
	}
	return f.File.SyncData()
}

func TestCompactionUnderLoad(t *testing.T) {
	s := mustOpen(t, vfs.NewMem())
	var users sync.WaitGroup
	var done atomic.Int32
	for range 4 {
		users.Go(func() {
			defer done.Add(1)
			var mine []Block
			for range 200 {
				b := newBlocks(3, 100)
				mine = append(mine, b[0])
				err := s.Put(b)
				s.Drop(b[1].Hash, time.Now().Add(time.Hour))
				s.Drop(b[2].Hash, time.Now().Add(time.Hour))
				if n := lost(t, s, mine); n > 0 || err != nil {
					t.Errorf("lost %d blocks, %v", n, err)
					return
				}
			}
		})
	}
	for done.Load() < 4 {
		must(t, s.Compact(t.Context(), unpaced))
	}
	users.Wait()
	if blocks, _ := s.Usage(); blocks != 800 {
		t.Errorf("%d blocks are counted", blocks)
	}
}

func FuzzScan(f *testing.F) {
	b := newBlock(20)
	header := row{b.Hash, 0, 20}.header()
	f.Add(append(header[:], b.Data...))
	f.Fuzz(func(t *testing.T, data []byte) {
		decodeTable(data)
		for _, r := range scan(data) {
			if format.BlockHash(data[r.offset+headerSize:][:r.size]) != r.hash {
				t.Fatal("a record has the wrong name")
			}
		}
	})
}
