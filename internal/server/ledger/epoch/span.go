package epoch

import (
	"fmt"
	"slices"
	"strings"

	"forkguard.dev/forkguard/internal/core/codec"
)

// A Span is a run of epochs, by their numbers. It leads from the state at size From to that at size To.
type Span struct{ From, To uint64 }

func (s *Span) Code(c *codec.Coder) {
	codec.Uint(c, &s.From)
	codec.Uint(c, &s.To)
}

func (s Span) String() string {
	if s.To == s.From+1 {
		return fmt.Sprint(s.From)
	}
	return fmt.Sprintf("%d to %d", s.From, s.To-1)
}

// Spans are in order, and do not overlap. They are replaced, never changed in place.
type Spans []Span

func (ss *Spans) Code(c *codec.Coder) { codec.List(c, (*[]Span)(ss), 1<<24) }

// String names the first few.
func (ss Spans) String() string {
	const most = 8
	var names []string
	for _, s := range ss[:min(len(ss), most)] {
		names = append(names, s.String())
	}
	if len(ss) > most {
		names = append(names, fmt.Sprintf("and %d more runs", len(ss)-most))
	}
	return strings.Join(names, ", ")
}

// From returns the first span that has the epoch with a number, or a later one.
func (ss Spans) From(number uint64) (s Span, found bool) {
	i, _ := slices.BinarySearchFunc(ss, number, func(s Span, number uint64) int {
		if s.To <= number {
			return -1
		}
		return 1
	})
	if i == len(ss) {
		return s, false
	}
	return ss[i], true
}

// Overlap reports whether any of the spans shares an epoch with another span.
func (ss Spans) Overlap(with Span) bool {
	s, found := ss.From(with.From)
	return found && max(s.From, with.From) < min(s.To, with.To)
}

// Has reports whether any of the spans has the epoch with a number.
func (ss Spans) Has(number uint64) bool { return ss.Overlap(Span{number, number + 1}) }

// PassThrough reports whether the state at a size lies inside a span, and not at either end.
func (ss Spans) PassThrough(size uint64) bool {
	s, found := ss.From(size)
	return found && s.From < size
}

// Without returns what lies outside cut. An empty cut splits the span that passes through it.
func (ss Spans) Without(cut Span) (rest Spans) {
	for _, s := range ss {
		for _, part := range [...]Span{{s.From, min(s.To, cut.From)}, {max(s.From, cut.To), s.To}} {
			if part.From < part.To {
				rest = append(rest, part)
			}
		}
	}
	return rest
}

// Plus returns the spans with a later one.
func (ss Spans) Plus(s Span) Spans { return append(slices.Clip(ss), s) }

// Covers reports whether every epoch of others is in one of the spans.
func (ss Spans) Covers(others Spans) bool {
	for _, s := range ss {
		others = others.Without(s)
	}
	return len(others) == 0
}
