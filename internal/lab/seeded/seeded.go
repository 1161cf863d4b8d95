// Package seeded gives random tests their seeds. A test that fails prints its seed, and takes it back
// from the environment:
//
//	FORKGUARD_SEED=42 go test -run TestName         one seed
//	FORKGUARD_SEED=100-199 go test -run TestName    a range, for a test that tries several
//
// A seed fixes a test's choices, but not the timing of its goroutines.
package seeded

import (
	"errors"
	"iter"
	"math/rand/v2"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
)

const variable = "FORKGUARD_SEED"

// given returns the first of the seeds that the environment asks for, and how many they are.
func given(t testing.TB) (first, count uint64) {
	t.Helper()
	text := os.Getenv(variable)
	if text == "" {
		return 0, 0
	}
	from, to, isRange := strings.Cut(text, "-")
	if !isRange {
		to = from
	}
	first, errFirst := strconv.ParseUint(from, 10, 64)
	last, errLast := strconv.ParseUint(to, 10, 64)
	if errors.Join(errFirst, errLast) != nil || last < first {
		t.Fatalf("%s=%s is neither a number nor a range such as 100-199", variable, text)
	}
	return first, last - first + 1
}

// Seeds yields the numbers below count, and prints the one with which the test first fails.
// A parallel subtest fails later than that, so put the seed in its name.
func Seeds(t testing.TB, count uint64) iter.Seq[uint64] {
	t.Helper()
	first, asked := given(t)
	if asked > 0 {
		count = asked
	}
	return func(yield func(uint64) bool) {
		try := func(seed uint64) bool {
			if !t.Failed() {
				defer sayIfFailed(t, seed)
			}
			return yield(seed)
		}
		for i := uint64(0); i < count && try(first+i); i++ {
		}
	}
}

func sayIfFailed(t testing.TB, seed uint64) {
	if t.Failed() {
		say(t, seed)
	}
}

func say(t testing.TB, seed uint64) { t.Logf("to replay this, set %s=%d", variable, seed) }

// Rand returns a generator with a new seed, and prints that. It is safe for concurrent use.
func Rand(t testing.TB) *rand.Rand {
	t.Helper()
	seed, asked := given(t)
	if asked == 0 {
		seed = rand.Uint64()
	}
	say(t, seed)
	return rand.New(&lockedSource{source: rand.NewPCG(seed, 0)})
}

type lockedSource struct {
	mu     sync.Mutex
	source rand.Source
}

func (s *lockedSource) Uint64() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.source.Uint64()
}
