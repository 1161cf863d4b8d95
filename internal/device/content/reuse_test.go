package content

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"
	"testing/iotest"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/device/secret"
)

// replacing is the base for a new version of old.
func (s *store) replacing(old Ref) Base {
	return Base{Keys: fresh.Keys, Segments: true, Old: NewReader(old, s)}
}

// added returns how many new blocks a write makes. It must read back the same.
func (s *store) added(t *testing.T, base Base, data []byte) int {
	t.Helper()
	before := len(s.blocks)
	ref := s.write(t, base, fanout, data)
	var got bytes.Buffer
	if _, err := Copy(t.Context(), &got, ref, 0, s); err != nil || !bytes.Equal(got.Bytes(), data) {
		t.Fatalf("it reads back as %d other bytes, %v", got.Len(), err)
	}
	return len(s.blocks) - before
}

func TestAnInsertionChangesFewBlocks(t *testing.T) {
	s := newStore()
	data := noise(24 << 20)
	old := s.write(t, fresh, 4, data)
	if added := s.added(t, s.replacing(old), slices.Insert(slices.Clone(data), 5<<20, 'x')); added > 4 {
		t.Errorf("%d new blocks", added)
	}
	if added := s.added(t, fresh, data); added < 12 {
		t.Errorf("another file with the same bytes made only %d new blocks", added)
	}
}

func TestEqualLeavesOfOneFileAreStoredOnce(t *testing.T) {
	if added := newStore().added(t, beforeSegments, make([]byte, 3*maxCut)); added != 2 {
		t.Errorf("%d blocks", added)
	}
	if added := newStore().added(t, fresh, bytes.Repeat([]byte("no cut"), maxCut)); added != 2 {
		t.Errorf("%d blocks of segments", added)
	}
}

func TestAFileOfOneLeafIsReusedIfItIsLargeEnough(t *testing.T) {
	for size, want := range map[int]int{MinReused - 1: 1, MinReused: 0} {
		s := newStore()
		old := s.write(t, fresh, fanout, noise(size))
		old.Digest = secret.Digest{} // an entry has none
		if added := s.added(t, s.replacing(old), noise(size)); added != want {
			t.Errorf("%d bytes made %d new blocks", size, added)
		}
		if added := s.added(t, s.replacing(old), make([]byte, size)); added != 1 {
			t.Errorf("%d other bytes made %d new blocks", size, added)
		}
	}
}

// The old version's writer knows what will be saved next, and offers other bytes for it.
func TestAFalseDigestPlantsNothing(t *testing.T) {
	s := newStore()
	next := noise(MinReused)
	planted := s.keep(encryptInPlace(make([]byte, len(next))))
	planted.Digest = fresh.Keys.Digest(next)
	s.added(t, s.replacing(s.keep(indexOf([]Ref{planted}))), next)
}

// The old version's writer has the right bytes under a wrong size or height.
func TestAGarbledLeafIsNotReused(t *testing.T) {
	s := newStore()
	next := noise(MinReused)
	long := s.write(t, fresh, fanout, next)
	tall := long
	long.Size++
	tall.Levels++
	s.added(t, s.replacing(long), next)
	s.added(t, s.replacing(tall), next)
}

type uploads map[secret.Digest]Ref

func (u uploads) Find(d secret.Digest) Ref { return u[d] }
func (u uploads) Add(leaf Ref)             { u[leaf.Digest] = leaf }

func TestAnEarlierUploadIsReused(t *testing.T) {
	s := newStore()
	base := Base{Keys: fresh.Keys, Uploads: uploads{}}
	for _, want := range []int{1, 0} {
		if added := s.added(t, base, noise(MinReused)); added != want {
			t.Errorf("%d new blocks, not %d", added, want)
		}
	}
}

// A reader who is about to be revoked stores guesses, to see which the next version reuses.
func TestLeavesFromOtherKeysAreNotReused(t *testing.T) {
	s := newStore()
	next := noise(MinReused)
	guess := s.write(t, Base{Keys: generation(2)}, fanout, next)
	if s.added(t, s.replacing(s.keep(indexOf([]Ref{guess}))), next) == 0 {
		t.Error("the guess was confirmed")
	}
}

func TestADamagedOrEndlessFileCanBeReplaced(t *testing.T) {
	s := newStore()
	tower := func(width int) Ref {
		ref := s.keep(encryptInPlace([]byte("x")))
		for range 5 {
			ref = s.keep(indexOf(slices.Repeat([]Ref{ref}, width)))
		}
		return ref
	}
	limits := map[string]int{"missing": 1, "narrow": maxOldIndexes, "wide": maxKnownLeaves/maxChildren + maxLevels}
	for name, old := range map[string]Ref{
		"missing": {Size: 5, Levels: 2},
		"tall":    {Size: 5, Levels: maxLevels + 1},
		"narrow":  tower(16),
		"wide":    tower(maxChildren),
	} {
		s.fetched = 0
		s.write(t, s.replacing(old), fanout, noise(MinReused))
		if s.fetched > limits[name] {
			t.Errorf("the %s file took %d fetches", name, s.fetched)
		}
	}
}

func TestAFailureToFindTheBaseIsReported(t *testing.T) {
	failing := func(context.Context) (Base, error) { return Base{}, errGone }
	for size, want := range map[int]error{MinReused - 1: nil, MinReused: errGone, minLeaf + 1: errGone} {
		if _, _, err := NewWriter(newStore().put).Write(t.Context(), failing, bytes.NewReader(noise(size))); err != want {
			t.Errorf("%d bytes: %v", size, err)
		}
	}
}

func TestMatches(t *testing.T) {
	for _, size := range []int{0, 9, 3 << 20} {
		s := newStore()
		data := noise(size)
		ref := s.write(t, fresh, fanout, data)
		if same, err := Matches(t.Context(), bytes.NewReader(data), ref, s); !same || s.fetched > 1 {
			t.Errorf("%d bytes: %v, %v, after %d fetches", size, same, err, s.fetched)
		}
		others := [][]byte{append(slices.Clone(data), 0)}
		if size > 0 {
			others = append(others, nil, data[:size-1], append(slices.Clone(data[:size-1]), data[size-1]+1))
		}
		for _, other := range others {
			if same, err := Matches(t.Context(), bytes.NewReader(other), ref, s); same || err != nil {
				t.Errorf("%d bytes against %d: %v, %v", size, len(other), same, err)
			}
		}
		for _, cut := range []int{size / 2, size} {
			broken := io.MultiReader(bytes.NewReader(data[:cut]), iotest.ErrReader(io.ErrUnexpectedEOF))
			if same, err := Matches(t.Context(), broken, ref, s); same || !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("%d bytes that fail after %d: %v, %v", size, cut, same, err)
			}
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Matches(ended, bytes.NewReader([]byte{0}), Ref{Size: 1, Levels: 2}, newStore()); err != context.Canceled {
		t.Errorf("with no time to fetch an index: %v", err)
	}
	for _, damaged := range []Ref{{Levels: 1}, {Size: 1, Levels: 2, Root: format.Hash{1}}} {
		if same, err := Matches(t.Context(), bytes.NewReader(make([]byte, damaged.Size)), damaged, newStore()); same || err != nil {
			t.Errorf("a damaged file: %v, %v", same, err)
		}
	}
}

func TestOtherBytesWithTheSameDigestGetALeafOfTheirOwn(t *testing.T) {
	first := noise(MinReused)
	second := slices.Clone(first)
	for i, b := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01} { // the checksum's polynomial
		second[i] ^= b
	}
	if fresh.Keys.Digest(first) != fresh.Keys.Digest(second) {
		t.Fatal("the digests differ")
	}
	s, base := newStore(), Base{Keys: fresh.Keys, Uploads: uploads{}}
	if added := s.added(t, base, first) + s.added(t, base, second); added != 2 {
		t.Errorf("%d blocks", added)
	}
}
