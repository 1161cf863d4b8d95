package seeded

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A specimen is a test whose failure and log can be looked at.
type specimen struct {
	testing.TB
	failed bool
	log    []string
}

func (s *specimen) Failed() bool { return s.failed }

func (s *specimen) Logf(format string, args ...any) {
	s.log = append(s.log, fmt.Sprintf(format, args...))
}

func (s *specimen) printedSeed() string {
	_, seed, _ := strings.Cut(strings.Join(s.log, "\n"), variable+"=")
	return seed
}

func TestSeedsAreTheUsualOrTheGivenOnes(t *testing.T) {
	for text, want := range map[string][]uint64{"": {0, 1, 2}, "42": {42}, "7-10": {7, 8, 9, 10}} {
		t.Setenv(variable, text)
		if got := slices.Collect(Seeds(t, 3)); !slices.Equal(got, want) {
			t.Errorf("%q gives %v, want %v", text, got, want)
		}
	}
}

func TestOnlyTheFirstSeedThatFailsIsPrinted(t *testing.T) {
	t.Setenv(variable, "")
	s := &specimen{TB: t}
	for seed := range Seeds(s, 9) {
		s.failed = seed >= 4
	}
	if s.printedSeed() != "4" {
		t.Errorf("it printed %q", s.log)
	}
}

func TestAPrintedSeedGivesTheSameNumbers(t *testing.T) {
	t.Setenv(variable, "")
	s := &specimen{TB: t}
	first := Rand(s).Uint64()
	if Rand(t).Uint64() == first {
		t.Error("two runs had the same seed")
	}
	t.Setenv(variable, s.printedSeed())
	if Rand(t).Uint64() != first {
		t.Error("the seed was not taken back")
	}
}
