package content

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/iotest"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

type store struct {
	sync.Mutex
	blocks  map[format.Hash][]byte
	fetched int
	// The bytes that have gone each way.
	sent, received int
}

func newStore() *store { return &store{blocks: map[format.Hash][]byte{}} }

func (s *store) put(_ context.Context, h format.Hash, block []byte, loan *bufpool.Buffers) error {
	loan.Retain()
	s.Lock()
	defer s.Unlock()
	s.blocks[h] = block
	s.received += len(block)
	return nil
}

var errGone = errors.New("no such block")

func (s *store) Block(_ context.Context, h format.Hash, _ int, loan *bufpool.Buffers) ([]byte, error) {
	s.Lock()
	defer s.Unlock()
	if s.fetched++; s.blocks[h] == nil {
		return nil, errGone
	}
	s.sent += len(s.blocks[h])
	if loan != nil {
		return append(loan.Get(len(s.blocks[h]))[:0], s.blocks[h]...), nil
	}
	return s.blocks[h], nil
}

func (s *store) excerpt(h format.Hash, run format.SegmentRun) (format.Excerpt, error) {
	s.Lock()
	defer s.Unlock()
	if s.fetched++; s.blocks[h] == nil {
		return format.Excerpt{}, errGone
	}
	excerpt, ok := format.ExcerptOf(s.blocks[h], h, run)
	if !ok {
		return excerpt, ErrNoSuchRun
	}
	s.sent += len(excerpt.Table) + len(excerpt.Data)
	return excerpt, nil
}

func (s *store) Segments(_ context.Context, h format.Hash, run format.SegmentRun) ([]byte, error) {
	excerpt, err := s.excerpt(h, run)
	return excerpt.Data, err
}

func (s *store) Table(_ context.Context, h format.Hash) (format.SegmentTable, error) {
	excerpt, err := s.excerpt(h, format.SegmentRun{})
	return excerpt.Table, err
}

// indexOf makes an index of plain children.
func indexOf(children []Ref) (Ref, []byte) {
	parts := make([]part, len(children))
	for i := range children {
		parts[i].Ref = children[i]
	}
	return encryptIndex(parts)
}

func (s *store) keep(ref Ref, block []byte) Ref {
	s.put(context.Background(), ref.Root, block, nil)
	return ref
}

func generation(n byte) *secret.KeySet {
	z, _ := secret.NewZone(format.Hash{}, []format.ZoneKey{{}}, secret.Secret{n})
	return z.Newest()
}

func (b Base) get(context.Context) (Base, error) { return b, nil }

// fresh is for a file that replaces none.
var fresh = Base{Keys: generation(1), Segments: true}

// beforeSegments is fresh on a cluster that has not been upgraded.
var beforeSegments = Base{Keys: fresh.Keys}

func noise(size int) []byte {
	data := make([]byte, size)
	rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func (s *store) write(t testing.TB, base Base, fanout int, data []byte) Ref {
	w := NewWriter(s.put)
	w.fanout = fanout
	ref, small, err := w.Write(t.Context(), base.get, bytes.NewReader(data))
	if err != nil || (small != nil) != (len(data) > 0 && len(data) <= Small) {
		t.Fatalf("%d bytes: a small block of %d, %v", len(data), len(small), err)
	}
	if small != nil {
		s.keep(ref, small)
	}
	return ref
}

func TestRoundTrip(t *testing.T) {
	dice := seeded.Rand(t)
	all, tallest := noise(21<<20), uint8(0)
	for _, size := range []int{0, 1, Small, Small + 1, minLeaf, minLeaf + 1, 2 << 20, 4 << 20, 6 << 20, 9 << 20, len(all)} {
		for fanout, base := range map[int]Base{2: fresh, 3: beforeSegments, fanout: fresh} {
			s, data := newStore(), all[:size]
			ref := s.write(t, base, fanout, data)
			tallest = max(tallest, ref.Levels)
			r := NewReader(ref, s)
			var out bytes.Buffer
			if _, err := Copy(t.Context(), &out, ref, 0, s); err != nil || !bytes.Equal(out.Bytes(), data) {
				t.Fatalf("size %d, fanout %d: got %d bytes, %v", size, fanout, out.Len(), err)
			}
			var readers sync.WaitGroup
			for range 8 {
				readers.Go(func() {
					off, p := dice.IntN(size+2), make([]byte, 1+dice.IntN(2<<20))
					want := data[min(off, size):min(off+len(p), size)]
					n, err := r.ReadAt(t.Context(), p, uint64(off))
					if !bytes.Equal(p[:n], want) || (err != nil) != (n < len(p)) || err != nil && err != io.EOF {
						t.Errorf("size %d: %d bytes at %d: got %d, %v", size, len(p), off, n, err)
					}
				})
			}
			readers.Wait()
		}
	}
	if tallest < 5 {
		t.Errorf("the tallest tree had %d levels", tallest)
	}
}

func TestARangeFetchesOnlyItsBlocks(t *testing.T) {
	s := newStore()
	r := NewReader(s.write(t, fresh, fanout, noise(24<<20)), s)
	for _, off := range []uint64{11 << 20, 11<<20 + 1} {
		if _, err := r.ReadAt(t.Context(), make([]byte, 1), off); err != nil || s.fetched != 2 {
			t.Errorf("fetched %d blocks, %v", s.fetched, err)
		}
	}
}

func TestAStreamIsReadAheadAndFetchedOnce(t *testing.T) {
	recent.mu.Lock()
	recent.leaves, recent.bytes = nil, 0 // Earlier tests' streams would take their share.
	recent.mu.Unlock()
	s, p := newStore(), make([]byte, 128<<10)
	r := NewReader(s.write(t, fresh, fanout, noise(48<<20)), s)
	for off := uint64(0); off < 48<<20; off += uint64(len(p)) {
		if _, err := r.ReadAt(t.Context(), p, off); err != nil {
			t.Fatal(err)
		}
		r.mu.Lock()
		first, last := r.pieces[0].start, r.pieces[len(r.pieces)-1].end()
		r.mu.Unlock()
		if last-first > maxReadAhead+nearby+2*maxLeaf || off == 16<<20 && last < 30<<20 {
			t.Fatalf("at %d it holds %d to %d", off, first, last)
		}
	}
	if s.fetched != len(s.blocks) {
		t.Errorf("%d fetches for %d blocks", s.fetched, len(s.blocks))
	}
}

func TestFailuresAreReported(t *testing.T) {
	data := noise(6 << 20)
	for _, size := range []int{10, len(data)} {
		cut := io.MultiReader(bytes.NewReader(data[:size]), iotest.ErrReader(io.ErrUnexpectedEOF))
		if _, _, err := NewWriter(newStore().put).Write(t.Context(), fresh.get, cut); !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("a stream cut after %d bytes: %v", size, err)
		}
	}
	w := NewWriter(func(context.Context, format.Hash, []byte, *bufpool.Buffers) error { return errGone })
	if _, _, err := w.Write(t.Context(), fresh.get, rand.NewChaCha8([32]byte{})); err != errGone || !w.window.TryAcquire(writeWindow) {
		t.Errorf("an endless stream to a failing store: %v", err)
	}

	s := newStore()
	r := NewReader(s.write(t, fresh, fanout, data), s)
	leaf, _ := r.locate(t.Context(), 3<<20)
	block := s.blocks[leaf.Root]
	delete(s.blocks, leaf.Root)
	if n, err := r.ReadAt(t.Context(), data, 0); err != errGone || uint64(n) != leaf.start {
		t.Errorf("read %d bytes of %d, %v", n, leaf.start, err)
	}
	if n, err := Copy(t.Context(), io.Discard, r.root, 0, s); err != errGone || uint64(n) != leaf.start {
		t.Errorf("copied %d bytes of %d, %v", n, leaf.start, err)
	}
	s.keep(leaf.Ref, block)
	if _, err := r.ReadAt(t.Context(), data, 0); err != nil {
		t.Errorf("once the block is back: %v", err)
	}
}

func TestAHostileWriterGetsOnlyErrors(t *testing.T) {
	s := newStore()
	leaf := s.keep(encryptInPlace([]byte("abc")))
	with := func(r Ref, edit func(*Ref)) Ref { edit(&r); return r }
	index := func(children ...Ref) Ref { return s.keep(indexOf(children)) }
	sized := func(r Ref, n uint64) Ref { return with(r, func(r *Ref) { r.Size = n }) }
	tower := leaf
	for range maxLevels {
		tower = index(tower)
	}
	for name, ref := range map[string]Ref{
		"short leaf":        sized(leaf, 4),
		"long leaf":         sized(leaf, 2),
		"huge leaf":         sized(leaf, 1<<40),
		"no blocks":         {Size: 5},
		"wrong key":         with(leaf, func(r *Ref) { r.Key[0]++ }),
		"wrong index key":   with(index(leaf), func(r *Ref) { r.Key[0]++ }),
		"leaf for an index": with(leaf, func(r *Ref) { r.Levels = 2 }),
		"index for a leaf":  with(index(leaf), func(r *Ref) { r.Levels = 1 }),
		"too tall":          tower,
		"short index":       sized(index(leaf, leaf), 7),
		"long index":        sized(index(leaf, leaf), 5),
		"empty child":       index(leaf, sized(leaf, 0)),
	} {
		if _, err := Copy(t.Context(), io.Discard, ref, 0, s); !errors.Is(err, secret.ErrGarbled) {
			t.Errorf("%s: %v", name, err)
		}
	}
	huge := sized(index(leaf), 1<<63-1)
	wraps, block := indexOf([]Ref{huge, huge, sized(huge, 5)})
	if _, err := wraps.decryptIndex(block); err == nil {
		t.Error("sizes that wrap around were accepted")
	}
}

func BenchmarkWrite(b *testing.B) {
	data := noise(256 << 20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		NewWriter(func(context.Context, format.Hash, []byte, *bufpool.Buffers) error { return nil }).Write(b.Context(), fresh.get, bytes.NewReader(data))
	}
}

func BenchmarkCopy(b *testing.B) {
	s := newStore()
	ref := s.write(b, fresh, fanout, noise(256<<20))
	b.SetBytes(int64(ref.Size))
	for b.Loop() {
		Copy(b.Context(), io.Discard, ref, 0, s)
	}
}
