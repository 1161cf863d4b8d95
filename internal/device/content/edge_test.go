package content

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
	"forkguard.dev/forkguard/internal/sys/bufpool"
)

// zeros stores a file of zeros whose leaves have the given sizes.
func (s *store) zeros(sizes ...int) Ref {
	var leaves []Ref
	bySize := map[int]Ref{}
	for _, size := range sizes {
		if bySize[size].Size == 0 {
			bySize[size] = s.keep(encryptInPlace(make([]byte, size)))
		}
		leaves = append(leaves, bySize[size])
	}
	return s.keep(indexOf(leaves))
}

// withLostIndex returns a file of 6 MiB, of which only the first third can be found.
func (s *store) withLostIndex() Ref {
	return s.keep(indexOf([]Ref{s.zeros(2 << 20), {Size: 4 << 20, Levels: 2}}))
}

func TestSeal(t *testing.T) {
	ref, block, err := EncryptLeaf([]byte("abc"))
	if plain, _ := ref.DecryptLeaf(nil, block); string(plain) != "abc" {
		t.Errorf("it opens as %q, %v", plain, err)
	}
	if ref, block, err := EncryptLeaf(nil); ref != (Ref{}) || block != nil || err != nil {
		t.Errorf("an empty file is %v, %v, %v", ref, block, err)
	}
	if _, _, err := EncryptLeaf(make([]byte, minLeaf+1)); err == nil {
		t.Error("it took more than one leaf holds")
	}
}

func TestImpossibleFilesAreGarbled(t *testing.T) {
	s := newStore()
	leaf, block, _ := EncryptLeaf([]byte("abc"))
	leaf.Levels = 2
	errs := map[string]error{}
	_, errs["a leaf that claims two levels"] = leaf.DecryptLeaf(nil, block)
	_, errs["an empty leaf that does not decrypt"] = (&Ref{Levels: 1}).DecryptLeaf(nil, block)
	_, errs["an empty index that does not decrypt"] = (&Ref{Levels: 2}).decryptIndex(codec.Encode(new(format.Index)))
	_, errs["a size beyond int64"] = NewReader(Ref{Size: 1 << 63, Levels: 2}, s).ReadAt(t.Context(), make([]byte, 1), 0)
	_, _, errs["an edit of a file with no blocks"] = NewWriter(s.put).Rewrite(t.Context(), fresh.get, NewReader(Ref{Size: 5}, s),
		Edit{Size: 2 * maxLeaf, Kept: 5, Bytes: bytes.NewReader(make([]byte, 2*maxLeaf))})
	for name, err := range errs {
		if !errors.Is(err, secret.ErrGarbled) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyALongStreamIsReadAhead(t *testing.T) {
	const step = minLeaf / 2
	for _, jump := range []uint64{0, 1 << 40} {
		r := &Reader{next: 1 << 30}
		for i, want := range []uint64{0, 0, minLeaf} {
			off := 1<<30 + uint64(i)*step
			if ahead := r.demandFor(off, off+step).ahead; ahead != want {
				t.Errorf("read %d of a stream goes %d bytes ahead", i, ahead)
			}
		}
		if ahead := r.demandFor(jump, jump+1).ahead; ahead != 0 {
			t.Errorf("a jump to %d goes %d bytes ahead", jump, ahead)
		}
	}
}

func TestAReaderHoldsFewLeaves(t *testing.T) {
	s := newStore()
	held := func(r *Reader) int {
		r.mu.Lock()
		defer r.mu.Unlock()
		return len(r.pieces)
	}
	tiny := NewReader(s.zeros(slices.Repeat([]int{1}, 4*maxPieces)...), s)
	tiny.each(t.Context(), 0, tiny.root.Size, demand{}, func([]byte, uint64) error { return errGone })
	if held(tiny) > maxPieces/2 {
		t.Errorf("one call asked for %d leaves at once", held(tiny))
	}
	tiny.ReadAt(t.Context(), make([]byte, tiny.root.Size), 0)
	if held(tiny) > maxPieces {
		t.Errorf("it holds %d tiny leaves", held(tiny))
	}
	long := NewReader(s.zeros(slices.Repeat([]int{1 << 20}, 64)...), s)
	long.ReadAt(t.Context(), make([]byte, 1), 63<<20)
	long.ReadAt(t.Context(), make([]byte, 1), 0)
	if held(long) != 1 {
		t.Errorf("after a jump back it holds %d leaves", held(long))
	}
}

func TestALostBlockCostsOnlyItsOwnPart(t *testing.T) {
	s := newStore()
	if n, err := Copy(t.Context(), io.Discard, s.withLostIndex(), 0, s); n != 2<<20 || err != errGone {
		t.Errorf("before a lost index it copied %d bytes, %v", n, err)
	}
	r := NewReader(s.keep(indexOf([]Ref{s.keep(encryptInPlace([]byte("a"))), {Size: 1, Levels: 1}})), s)
	s.fetched = 0
	for _, off := range []uint64{0, 1, 0} {
		r.ReadAt(t.Context(), make([]byte, 1), off)
	}
	if s.fetched != 3 {
		t.Errorf("an index, a leaf and a lost leaf took %d fetches", s.fetched)
	}
}

type blockFunc struct {
	Source
	block func(context.Context) ([]byte, error)
}

func (f blockFunc) Block(ctx context.Context, _ format.Hash, _ int, _ *bufpool.Buffers) ([]byte, error) {
	return f.block(ctx)
}

func TestASlowFetchLastsForAsLongAsItIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ref, block, _ := EncryptLeaf([]byte("abc"))
		var begun, cancelled atomic.Int32
		slow := blockFunc{block: func(ctx context.Context) ([]byte, error) {
			begun.Add(1)
			select {
			case <-time.After(10 * fetchLimit):
			case <-ctx.Done():
				cancelled.Add(1)
			}
			return block, ctx.Err()
		}}
		r := NewReader(ref, slow)
		brief, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		r.ReadAt(brief, make([]byte, 3), 0)
		if time.Sleep(2 * fetchLimit); cancelled.Load() != 1 {
			t.Error("a fetch went on that nobody waits for")
		}
		if n, err := r.ReadAt(t.Context(), make([]byte, 3), 0); n != 3 || err != nil || begun.Load() != 2 {
			t.Errorf("it read %d bytes in %d fetches, %v", n, begun.Load(), err)
		}
	})
}

func TestEveryBlockThatCannotBeStoredFailsTheWrite(t *testing.T) {
	failFirst := func(chosen func(block []byte) bool) *Writer {
		once := make(chan error, 1)
		once <- errGone
		close(once)
		return NewWriter(func(_ context.Context, _ format.Hash, block []byte, _ *bufpool.Buffers) error {
			if chosen(block) {
				return <-once
			}
			return nil
		})
	}
	isIndex := func(block []byte) bool { return len(block) < 1<<10 }
	for _, width := range []int{2, fanout} {
		w := failFirst(isIndex)
		w.fanout = width
		if _, _, err := w.Write(t.Context(), fresh.get, bytes.NewReader(noise(6*minLeaf))); err != errGone {
			t.Errorf("an index of up to %d children: %v", width, err)
		}
	}
	w := failFirst(func(block []byte) bool { return !isIndex(block) })
	if _, _, err := w.Rewrite(t.Context(), beforeSegments.get, NewReader(Ref{}, nil), Edit{Size: 2 * maxLeaf}); err != errGone {
		t.Errorf("a hole: %v", err)
	}
}

func TestAnEditBelowALostIndexFails(t *testing.T) {
	s := newStore()
	old := NewReader(s.withLostIndex(), s)
	if _, _, err := NewWriter(s.put).Rewrite(t.Context(), fresh.get, old, Edit{Size: 6 << 20, Kept: 6 << 20, Written: []Extent{{5 << 20, 5<<20 + 1}}}); err != errGone {
		t.Error(err)
	}
}

func TestASmallRewriteTravelsWithItsUpdate(t *testing.T) {
	edit := Edit{Size: 3, Bytes: bytes.NewReader([]byte("abc"))}
	if _, small, err := NewWriter(newStore().put).Rewrite(t.Context(), fresh.get, NewReader(Ref{}, nil), edit); small == nil {
		t.Errorf("no block was returned: %v", err)
	}
}

func TestOnlyAShortLastLeafIsCutAgainByAnAppend(t *testing.T) {
	for name, c := range map[string]struct {
		leaves   []int
		appended int64
		wantCut  int
	}{
		"a short last leaf":  {[]int{maxLeaf, 10}, 1, 11},
		"a long last leaf":   {[]int{maxLeaf, minLeaf}, 1, 1},
		"a short first leaf": {[]int{10, maxLeaf}, 1, 1},
		"no append":          {[]int{maxLeaf, 10}, 0, 0},
	} {
		s := newStore()
		old := s.zeros(c.leaves...)
		size := int64(old.Size) + c.appended
		edit := Edit{Size: size, Kept: int64(old.Size), Written: []Extent{{int64(old.Size), size}}[:c.appended], Bytes: bytes.NewReader(make([]byte, size))}
		steps, err := planEdit(t.Context(), NewReader(old, s), &edit, fresh, nil)
		if err != nil || freshBytes(steps) != uint64(c.wantCut) {
			t.Errorf("%s: it cut %d bytes, %v", name, freshBytes(steps), err)
		}
	}
}
