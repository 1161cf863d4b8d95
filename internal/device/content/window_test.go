package content

import (
	"bytes"
	"testing"
)

func TestAllReadersTogetherHoldNoMoreThanTheWindow(t *testing.T) {
	s, data := newStore(), noise(8<<20)
	ref := s.write(t, fresh, fanout, data)
	var readers []*Reader
	got := make([]byte, len(data)/2)
	for range 2 * windowSize / len(got) {
		r := NewReader(ref, s)
		if _, err := r.ReadAt(t.Context(), got, 0); err != nil || !bytes.Equal(got, data[:len(got)]) {
			t.Fatalf("a reader gave other bytes: %v", err)
		}
		readers = append(readers, r)
	}
	var held uint64
	for _, r := range readers {
		r.mu.Lock()
		for _, p := range r.pieces {
			held += p.Size
		}
		r.mu.Unlock()
	}
	if held > windowSize {
		t.Errorf("%d readers hold %d bytes", len(readers), held)
	}
	if _, err := readers[0].ReadAt(t.Context(), got, 0); err != nil || !bytes.Equal(got, data[:len(got)]) {
		t.Errorf("a reader whose leaves have expired gave other bytes: %v", err)
	}
}
