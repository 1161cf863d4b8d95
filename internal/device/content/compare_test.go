package content

import (
	"errors"
	"slices"
	"testing"

	"forkguard.dev/forkguard/internal/device/secret"
)

func TestHasPrefix(t *testing.T) {
	s := newStore()
	data := noise(8 << 20)
	old := s.write(t, fresh, 4, data)
	longer := append(slices.Clone(data), "more"...)
	edited := slices.Clone(longer)
	edited[5<<20]++
	for name, c := range map[string]struct {
		now  Ref
		want bool
	}{
		"appended":      {s.write(t, s.replacing(old), 4, longer), true},
		"under new key": {s.write(t, Base{Keys: generation(2)}, 4, longer), true},
		"edited":        {s.write(t, s.replacing(old), 4, edited), false},
		"shorter":       {s.write(t, s.replacing(old), 4, data[:len(data)-1]), false},
	} {
		before := s.fetched
		got, err := NewReader(c.now, s).HasPrefix(t.Context(), NewReader(old, s))
		if got != c.want || err != nil {
			t.Errorf("%s: %v, %v", name, got, err)
		}
		if fetched := s.fetched - before; name == "appended" && fetched > 12 {
			t.Errorf("%s: %d blocks were fetched", name, fetched)
		}
	}
}

// Bytes that cannot be read would otherwise compare as zeros.
func TestNoPrefixIsFoundInBytesThatAreMissing(t *testing.T) {
	for _, size := range []int{100, 8 << 20} {
		s := newStore()
		ref := s.write(t, fresh, 4, make([]byte, size))
		other := s.write(t, fresh, 4, make([]byte, size))
		there, gone := NewReader(ref, s), NewReader(other, newStore())
		for _, pair := range [][2]*Reader{{there, gone}, {gone, there}} {
			if got, err := pair[0].HasPrefix(t.Context(), pair[1]); got || !errors.Is(err, errGone) {
				t.Errorf("%d bytes: %v, %v", size, got, err)
			}
		}
	}
}

func TestZerosAreNoPrefixOfAShorterFile(t *testing.T) {
	s := newStore()
	short := NewReader(s.write(t, fresh, 4, make([]byte, 10)), s)
	long := NewReader(s.write(t, fresh, 4, make([]byte, 20)), s)
	if got, err := short.HasPrefix(t.Context(), long); got || err != nil {
		t.Errorf("%v, %v", got, err)
	}
}

func TestALeafThatIsTooLargeIsNotEvenFetched(t *testing.T) {
	s := newStore()
	huge := NewReader(Ref{Size: maxLeaf + 1, Levels: 1}, s)
	if _, err := huge.HasPrefix(t.Context(), huge); !errors.Is(err, secret.ErrGarbled) || s.fetched > 0 {
		t.Errorf("%v, after %d fetches", err, s.fetched)
	}
}
