package content

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/device/secret"
)

// tinyLeaves returns a file of five blocks that has a trillion leaves of one byte.
func (s *store) tinyLeaves() Ref {
	ref := s.keep(encryptInPlace([]byte{0}))
	for range 4 {
		ref = s.keep(indexOf(slices.Repeat([]Ref{ref}, 1000)))
	}
	return ref
}

func TestComparingTinyLeavesEndsWithItsContext(t *testing.T) {
	s := newStore()
	ref := s.tinyLeaves()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := NewReader(ref, s).HasPrefix(ctx, NewReader(ref, s)); err != context.Canceled {
		t.Fatal(err)
	}
}

func TestAnEditOfTinyLeavesOpensFewIndexes(t *testing.T) {
	s := newStore()
	ref := s.tinyLeaves()
	edit := Edit{Size: int64(ref.Size), Kept: int64(ref.Size), Written: []Extent{{1, 2}}, Bytes: bytes.NewReader([]byte("ab"))}
	_, _, err := NewWriter(s.put).Rewrite(t.Context(), fresh.get, NewReader(ref, s), edit)
	if err != nil || s.fetched > 2*maxChildren || s.received > 1<<20 {
		t.Errorf("%d fetches, %d bytes stored, %v", s.fetched, s.received, err)
	}
}

func TestASearchOfTinyLeavesForSlicesIsRefused(t *testing.T) {
	s := newStore()
	if _, err := NewReader(s.tinyLeaves(), s).IsSliced(t.Context()); !errors.Is(err, secret.ErrGarbled) {
		t.Fatal(err)
	}
}

func TestAnEditOfAnIndexThatNoWriterMakesIsRefused(t *testing.T) {
	s := newStore()
	ref := s.zeros(slices.Repeat([]int{1 << 10}, maxChildren+1)...)
	edit := Edit{Size: int64(ref.Size), Kept: int64(ref.Size), Bytes: bytes.NewReader(nil)}
	_, _, err := NewWriter(s.put).Rewrite(t.Context(), fresh.get, NewReader(ref, s), edit)
	if !errors.Is(err, secret.ErrGarbled) {
		t.Fatal(err)
	}
}
