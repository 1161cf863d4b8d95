package triestore

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

func unpaced(func() error) error { return nil }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openCramped(t *testing.T, disk vfs.FS) (*Store, [2]Trie) {
	f := new(Store)
	roots, _, err := f.Open(Paging{FS: disk, Path: "tree", Memory: 32 << 10, Failed: func(error) {}})
	must(t, err)
	return f, roots
}

// reopen returns the image on a disk, as the first version of another store.
func reopen(t *testing.T, disk vfs.FS, twin *merkle.Node) (*Store, pair) {
	f, roots := openCramped(t, disk)
	var stubs [2]*merkle.Node
	for i, root := range roots {
		stubs[i], _ = f.Patch(nil, root, nil)
	}
	v, err := f.Start(stubs)
	must(t, err)
	return f, pair{v, twin}
}

func (p pair) check() error {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	if !p.whole(&w) && w.Err() == nil {
		return errors.New("a reader saw neither its version nor an error")
	}
	return w.Err()
}

// flushed returns a store with an image of some hundred edits.
func flushed(t *testing.T, disk vfs.FS) (*Store, pair) {
	f, _ := openCramped(t, disk)
	_, p := startIn(f)
	for seed := range uint64(600) {
		p = p.next(t, f, seed)
	}
	must(t, f.Freeze().Write(nil, unpaced))
	return f, p
}

func TestFlushesRunBesideTheWriterAndReaders(t *testing.T) {
	dice := seeded.Rand(t)
	f, p := flushed(t, vfs.NewMem())
	var (
		recent  [128]atomic.Pointer[pair]
		done    atomic.Bool
		running sync.WaitGroup
	)
	for range 2 {
		running.Go(func() {
			for !done.Load() {
				if p := recent[dice.IntN(len(recent))].Load(); p != nil {
					if err := p.check(); err != nil && !errors.Is(err, ErrGone) {
						t.Error(err)
					}
				}
			}
		})
	}
	defer running.Wait()
	defer done.Store(true)
	r := rand.New(rand.NewPCG(1, 1))
	for seed, flushes := uint64(600), 0; seed < 2000 || flushes < 20; seed++ {
		p.Hint([2][]merkle.Way{randomWays(r, 4)})
		p = p.next(t, f, seed)
		recent[seed%uint64(len(recent))].Store(new(p))
		f.Reclaim(p.Version)
		if seed%10 != 0 {
			continue
		}
		if flush := f.Freeze(); flush != nil {
			flushes++
			running.Go(func() {
				if err := flush.Write(nil, unpaced); err != nil {
					panic(err)
				}
			})
		}
	}
}

func TestAnImageHasOnlyItsOwnBlocksAndTheOthersAreReused(t *testing.T) {
	f, p := flushed(t, vfs.NewMem())
	written := 0
	for seed := uint64(600); seed < 4000; seed++ {
		p = p.next(t, f, seed)
		f.Reclaim(p.Version)
		if seed%50 != 0 {
			continue
		}
		before := f.image.blocks
		must(t, f.Freeze().Write(nil, unpaced))
		written += union(before, f.image.blocks).count() - before.count()
		var reached blockSet
		w := pageWriter{reader: reader{storage: &p.storage}}
		for _, root := range f.image.roots {
			w.eachUnlinked(&root, func(id pageID, blocks int) { reached.add(id.block(), blocks) })
		}
		if n := reached.count(); n != f.image.blocks.count() || n != union(reached, f.image.blocks).count() {
			t.Fatalf("seed %d: the image has %d blocks, and reaches %d", seed, f.image.blocks.count(), n)
		}
	}
	info, _ := f.pages.file.Stat()
	if blocks := int(info.Size() / blockBytes); blocks > written/5 {
		t.Errorf("the file has %d blocks, of %d that were ever written", blocks, written)
	}
}

func TestACrashOrAFailureInAFlushLeavesAWholeImage(t *testing.T) {
	for failing, hasFailed := 1, true; hasFailed; failing++ {
		disk, left := vfs.NewCrashableMem(), 0
		var crashed vfs.FS
		f, before := flushed(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				return nil
			}
			if left--; left != 0 {
				return nil
			}
			crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(1, 1))})
			return syscall.ENOSPC
		})))
		p := before
		for seed := range uint64(200) {
			p = p.next(t, f, 1000+seed)
		}
		left = failing
		flush := f.Freeze()
		if hasFailed = flush.Write(nil, unpaced) != nil; hasFailed {
			_, found := reopen(t, crashed, before.twin)
			if found.Roots[0].Hash() == p.twin.Hash() {
				found.twin = p.twin
			}
			must(t, found.check())
			must(t, p.check())
			must(t, flush.Write(nil, unpaced))
		}
		_, found := reopen(t, disk.CrashClone(vfs.CrashCloneCfg{}), p.twin)
		must(t, found.check())
	}
}

func readAll(t *testing.T, disk vfs.FS) []byte {
	file, err := disk.Open("tree.pages")
	must(t, err)
	b, err := io.ReadAll(file)
	must(t, err)
	return b
}

func TestADamagedPageIsAnErrorAndEndsTheImage(t *testing.T) {
	dice := seeded.Rand(t)
	damages := map[string]func(block, other []byte){
		"a flipped bit":     func(block, _ []byte) { block[dice.IntN(min(pageLength(block), blockBytes))] ^= 1 << dice.IntN(8) },
		"zeros":             func(block, _ []byte) { clear(block) },
		"a misplaced write": func(block, other []byte) { copy(block, other) },
		"a lost write, over a page with the same salt": func(block, _ []byte) {
			stale := slices.Concat(block[:rootHashAt], make([]byte, pageLength(block)-rootHashAt))
			putChecksum(stale)
			copy(block, stale)
		},
	}
	disk := vfs.NewCrashableMem()
	f, p := flushed(t, disk)
	var starts []int
	w := pageWriter{reader: reader{storage: &p.storage}}
	w.eachUnlinked(&f.image.roots[0], func(id pageID, _ int) { starts = append(starts, id.block()*blockBytes) })
	for name, damage := range damages {
		for i, start := range starts {
			b, damaged := readAll(t, disk), disk.CrashClone(vfs.CrashCloneCfg{})
			damage(b[start:][:blockBytes], b[starts[(i+1)%len(starts)]:])
			file, _ := damaged.Create("tree.pages", vfs.WriteCategoryUnspecified)
			file.Write(b)
			f, found := reopen(t, damaged, p.twin)
			if err := found.check(); !errors.Is(err, ErrUnreadable) || f.Err() == nil {
				t.Fatalf("%s in page %d: the reader gets %v, and the writer %v", name, i, err, f.Err())
			}
			if _, roots := openCramped(t, damaged); roots != [2]Trie{} {
				t.Fatalf("%s in page %d: the image is used again", name, i)
			}
		}
	}
}

func TestPatchAndFindAgreeWithAWalk(t *testing.T) {
	disk := vfs.NewCrashableMem()
	_, p := flushed(t, disk)
	for seed := range uint64(300) {
		r, twin, w := rand.New(rand.NewPCG(seed, 2)), p.twin, new(merkle.Walk)
		f, roots := openCramped(t, disk.CrashClone(vfs.CrashCloneCfg{}))
		changes := map[format.Tag]Change{}
		for range r.IntN(1 << r.IntN(10)) {
			c := Change{Tag: randomPath(r)[0]}
			if r.IntN(4) < int(seed%4) {
				c.Leaf = merkle.Leaf(c.Tag, make([]byte, r.IntN(2000)))
			}
			changes[c.Tag] = c
			twin = w.Set(twin, c.Tag, c.Leaf)
			got, err := f.Find(roots[0], c.Tag)
			must(t, err)
			if want := w.Get(p.twin, c.Tag); got.Found != (want != nil) || got.Found && !bytes.Equal(got.Value, w.Value(want)) {
				t.Fatalf("seed %d: Find returns %+v", seed, got)
			}
		}
		sorted := slices.SortedFunc(maps.Values(changes), func(a, b Change) int { return bytes.Compare(a.Tag[:], b.Tag[:]) })
		n, err := f.Patch(nil, roots[0], sorted)
		must(t, err)
		v, err := f.Start([2]*merkle.Node{f.Insert(n)})
		must(t, err)
		must(t, pair{v, twin}.check())
	}
}

// A version that is open keeps the arena that it was written in, whatever has been flushed since.
func TestLargeVersionsGetLessGrace(t *testing.T) {
	f, p := flushed(t, vfs.NewMem())
	var versions []*Version
	for i := range 200 {
		var w merkle.Walk
		w.Record()
		tag := format.Tag{0: byte(i), 1: 1}
		next, finish := f.Commit(&w, [2]*merkle.Node{w.Set(p.Roots[0], tag, merkle.Leaf(tag, make([]byte, 8<<10))), p.Roots[1]}, 1)
		finish()
		w.Release()
		p.Version, versions = next, append(versions, next)
		if f.Reclaim(next); i%4 == 0 {
			must(t, f.Freeze().Write(nil, unpaced))
		}
	}
	for range 600 { // it closes them only a little faster than they come
		f.Reclaim(p.Version)
	}
	if open := len(slices.DeleteFunc(versions, (*Version).isClosed)); open > 16 {
		t.Errorf("%d versions are open", open)
	}
}
