package triestore

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

// The twin of a version is the same trie in plain nodes, which nothing frees.
type pair struct {
	*Version
	twin *merkle.Node
}

// Few enough tags that they meet often, some of them alike up to the last bit.
func randomPath(r *rand.Rand) (path format.Path) {
	for range 1 + r.IntN(3) {
		n := byte(r.IntN(1 + r.IntN(40)))
		path = append(path, format.Tag{0: n / 2 * 37, 15: n % 2 * (n / 30)})
	}
	return path
}

func randomWays(r *rand.Rand, count int) (ways []merkle.Way) {
	for range count {
		ways = append(ways, merkle.WayTo(append(randomPath(r), format.Tag{}))) // or its last tag would become a file's
	}
	return ways
}

func get(w *merkle.Walk, n *merkle.Node, path format.Path) *merkle.Node {
	leaf := w.Get(n, path[0])
	if leaf == nil || len(path) == 1 {
		return leaf
	}
	return get(w, leaf.Children(), path[1:])
}

func set(w *merkle.Walk, n *merkle.Node, path format.Path, leaf *merkle.Node) *merkle.Node {
	if len(path) > 1 {
		parent := w.Get(n, path[0])
		if parent == nil || !parent.IsDir() {
			return n
		}
		leaf = w.WithChildren(parent, set(w, parent.Children(), path[1:], leaf))
	}
	return w.Set(n, path[0], leaf)
}

// edit writes, makes directories, moves and removes whole ones, and changes its mind.
func edit(w *merkle.Walk, n *merkle.Node, seed uint64) *merkle.Node {
	r := rand.New(rand.NewPCG(seed, 0))
	for range r.IntN(5) {
		path, value := randomPath(r), bytes.Repeat([]byte{byte(r.Uint32())}, r.IntN(1<<r.IntN(12)))
		tag, old := path[len(path)-1], get(w, n, path)
		switch kind := r.IntN(20); {
		case kind < 3:
			n = set(w, n, path, nil)
		case kind < 4:
			set(w, n, path, nil).Hash()
		case kind < 7 && old != nil && old.IsDir():
			to := randomPath(r)
			n = set(w, set(w, n, path, nil), to, merkle.Dir(to[len(to)-1], w.Value(old), old.Children()))
		case old != nil && old.IsDir():
			n = set(w, n, path, merkle.Dir(tag, value, old.Children()))
		case kind < 12:
			n = set(w, n, path, merkle.Dir(tag, value, nil))
		default:
			n = set(w, n, path, merkle.Leaf(tag, value))
		}
	}
	return n
}

func (p pair) next(t *testing.T, f *Store, seed uint64) pair {
	var w, plain merkle.Walk
	w.Record()
	plain.Record()
	defer w.Release()
	r, root := rand.New(rand.NewPCG(seed, 1)), p.Roots[0]
	twin := p.twin
	for round := range uint64(2) { // the second opens what the first has edited
		p.OpenAhead(&w, [2][]merkle.Way{randomWays(r, r.IntN(1<<r.IntN(7)))}, 1+r.IntN(3))
		root, twin = edit(&w, root, 2*seed+round), edit(&plain, twin, 2*seed+round)
	}
	if w.Cost() != plain.Cost() {
		t.Fatalf("seed %d: the cost is %d, not %d", seed, w.Cost(), plain.Cost())
	}
	if got, want := w.Witness(p.Roots[0]), plain.Witness(p.twin); !bytes.Equal(got, want) || w.Err() != nil {
		t.Fatalf("seed %d: the witness is\n%x, not\n%x (%v)", seed, got, want, w.Err())
	}
	plain.Release()
	next, finish := f.Commit(&w, [2]*merkle.Node{root, p.Roots[1]}, 1+int(seed%4))
	finish()
	p = pair{next, edit(new(merkle.Walk), edit(new(merkle.Walk), p.twin, 2*seed), 2*seed+1)}
	if p.Roots[0].Hash() != p.twin.Hash() {
		t.Fatalf("seed %d: the hash differs from the twin's", seed)
	}
	return p
}

func contents(w *merkle.Walk, n *merkle.Node, prefix string, all map[string]string) map[string]string {
	w.Range(n, nil, func(leaf *merkle.Node, value []byte) bool {
		name := fmt.Sprintf("%s/%x", prefix, leaf.Tag())
		all[name] = fmt.Sprint(leaf.IsDir(), leaf.Children().Hash()) + string(value)
		contents(w, leaf.Children(), name, all)
		return true
	})
	return all
}

// whole reports whether a walk finds all that the twin holds, under its hash.
func (p pair) whole(w *merkle.Walk) bool {
	got := contents(w, p.Roots[0], "", map[string]string{})
	_, err := merkle.NewParser().Parse(w.Witness(p.Roots[0]), p.twin.Hash())
	return err == nil && maps.Equal(got, contents(new(merkle.Walk), p.twin, "", map[string]string{}))
}

func start() (*Store, pair) { return startIn(new(Store)) }

func startIn(f *Store) (*Store, pair) {
	other := f.Insert(merkle.Leaf(format.Tag{}, []byte("stays")))
	v, _ := f.Start([2]*merkle.Node{nil, f.Insert(merkle.Dir(format.Tag{}, nil, other))})
	return f, pair{Version: v}
}

func (f *Store) reachable(r ref) (bytes int) {
	if r == 0 {
		return 0
	}
	_, bytes = blockFor(r)
	return bytes + f.reachable(f.below(r)[0]) + f.reachable(f.below(r)[1])
}

func TestVersionsMatchTheirTwinsAndNothingLeaks(t *testing.T) {
	f, p := start()
	kept := []pair{p}
	for seed := range uint64(4000) {
		p = p.next(t, f, seed)
		kept = append(kept[max(len(kept)-10, 0):], p)
		if f.Reclaim(kept[0].Version); seed%50 == 0 {
			var w merkle.Walk
			if w.Record(); !kept[0].whole(&w) {
				t.Fatalf("seed %d: an old version has changed", seed)
			}
			w.Release()
		}
	}
	if len(f.chunks) > 4 {
		t.Errorf("%d chunks were taken: blocks are not reused", len(f.chunks))
	}
	f.settle()
	for _, old := range f.past {
		f.free(old)
	}
	for f.past, f.expired = nil, 0; len(f.unreachable) > 0; {
		f.Reclaim(p.Version)
	}
	if want := f.reachable(ref(p.Roots[0].Ref())) + f.reachable(ref(p.Roots[1].Ref())); f.used != want {
		t.Errorf("%d bytes are in use, and %d can be reached", f.used, want)
	}
}

func TestLargeVersionsDoNotWaitBehindSmallOnes(t *testing.T) {
	f, p := start()
	v := p.Version
	write := func(bytes int) {
		var w merkle.Walk
		w.Record()
		defer w.Release()
		next, finish := f.Commit(&w, [2]*merkle.Node{w.Set(v.Roots[0], format.Tag{}, merkle.Leaf(format.Tag{}, make([]byte, bytes))), v.Roots[1]}, 1)
		finish()
		v = next
	}
	for range 5000 {
		write(1)
	}
	for range 1000 {
		write(10_000)
		f.Reclaim(v)
	}
	if f.used > 2*graceVersions*10_000 {
		t.Errorf("%d bytes are in use", f.used)
	}
}

func TestALeaseKeepsAVersionAndAClosedOneIsGone(t *testing.T) {
	f, p := start()
	seed := uint64(0)
	advance := func() {
		for range 400 {
			seed++
			p = p.next(t, f, seed)
			f.Reclaim(p.Version)
		}
	}
	advance()
	old := p
	var w merkle.Walk
	w.Record()
	w.Get(old.Roots[0], format.Tag{})
	if advance(); !old.whole(&w) {
		t.Error("a version changed under its reader")
	}
	w.Release()
	advance()
	if w.Get(old.Roots[0], format.Tag{}); !errors.Is(w.Err(), ErrGone) || !old.Closing() || p.Closing() {
		t.Errorf("after its last reader: %v", w.Err())
	}
	if _, err := NewDiffer(old.Version, p.Version); err == nil {
		t.Error("a closed version can be compared")
	}
}

func TestReadersRaceWithReuse(t *testing.T) {
	dice := seeded.Rand(t)
	f, p := start()
	var (
		recent  [128]atomic.Pointer[pair]
		done    atomic.Bool
		readers sync.WaitGroup
	)
	for range 3 {
		readers.Go(func() {
			for !done.Load() {
				if p := recent[dice.IntN(len(recent))].Load(); p != nil {
					var w merkle.Walk
					if w.Record(); !p.whole(&w) && !errors.Is(w.Err(), ErrGone) {
						t.Error("a reader saw neither its version nor an error")
					}
					w.Release()
				}
			}
		})
	}
	defer readers.Wait()
	defer done.Store(true)
	for seed := range uint64(1500) {
		p = p.next(t, f, seed)
		recent[seed%uint64(len(recent))].Store(new(p))
		f.Reclaim(p.Version)
	}
}

func TestDiffFindsWhatCompareDoes(t *testing.T) {
	f, p := start()
	for seed := range uint64(500) {
		before := p
		for i := range seed % 7 {
			p = p.next(t, f, 7*seed+i)
		}
		var got, want []string
		d, _ := NewDiffer(before.Version, p.Version)
		d.Diff(d.Roots(0), func(a, b *Leaf) {
			for _, l := range []*Leaf{a, b} {
				if got = append(got, ""); l.Found {
					got = append(got, fmt.Sprint(l.Tag, l.IsDir, l.ChildrenHash, l.Value))
				}
			}
		})
		d.End()
		var w merkle.Walk
		merkle.Compare([2]*merkle.Walk{&w, &w}, [2]*merkle.Node{before.twin, p.twin}, nil, func(a, b *merkle.Node) bool {
			for _, l := range []*merkle.Node{a, b} {
				if want = append(want, ""); l != nil {
					want = append(want, fmt.Sprint(l.Tag(), l.IsDir(), l.Children().Hash(), w.Value(l)))
				}
			}
			return true
		})
		if fmt.Sprintf("%q", got) != fmt.Sprintf("%q", want) {
			t.Fatalf("seed %d: %d differences, and %d in the twins", seed, len(got), len(want))
		}
	}
}

func TestRowsAreReusedOnlyWhenEnoughIsFree(t *testing.T) {
	var (
		s rows
		c chunks
		r row
	)
	take := func() uint64 {
		if r.free == 0 {
			r = s.take(&c)
		}
		return r.take()
	}
	c.grow() // somebody else's
	var places []uint64
	for range rowsPerChunk * rowBranches {
		places = append(places, take())
	}
	var want []uint64
	for i := range enoughFree {
		want = append(want, places[rowBranches+2*i])
		if s.give(want[i]); i > 0 {
			s.give(places[i]) // one too few
		}
	}
	for _, place := range want {
		if got := take(); got != place {
			t.Fatalf("got %d, not %d", got, place)
		}
	}
	if got := take(); got != 2*chunkBytes {
		t.Errorf("got %d, not a new chunk", got)
	}
}

func TestClassesHoldTheirRecords(t *testing.T) {
	sizes := map[int]int{}
	for length := 1; length < chunkBytes; length++ {
		class, size := classOf(length)
		if old, ok := sizes[class]; ok && old != size || size < length || size > length+max(15, length/32) {
			t.Fatalf("%d bytes get %d, in class %d", length, size, class)
		}
		sizes[class] = size
	}
}
