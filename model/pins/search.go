package pins

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
)

type outcome struct {
	violation violation
	states    int
	story     []string // the steps that lead to the violation
}

// A fingerprint stands for a state that has been visited. Among 50 million states, the chance
// that two share one, so that a search passes one over, is less than 1 in 10,000. Each run draws new ones.
type fingerprint uint64

var fingerprintSeed = maphash.MakeSeed()

func (s *state) fingerprint() fingerprint {
	return fingerprint(maphash.Comparable(fingerprintSeed, *s))
}

// search visits every state until one breaks a claim. If a violation is wanted it goes breadth first,
// which finds a short way there. Otherwise it goes depth first, which needs less memory.
func (c *checker) search() outcome {
	var s state
	current := s.fingerprint()
	parents := map[fingerprint]fingerprint{current: current}
	open := []state{s}
	m := stepper{config: c.config, emit: func(n *state) {
		f := n.fingerprint()
		if _, isKnown := parents[f]; !isKnown {
			parents[f] = current
			open = append(open, *n)
		}
	}}
	for len(open) > 0 {
		if c.wanted != "" {
			s = open[0]
			open = open[1:]
		} else {
			s = open[len(open)-1]
			open = open[:len(open)-1]
		}
		current = s.fingerprint()
		if v := c.check(&s); v != "" {
			var path []fingerprint
			for f := current; parents[f] != f; f = parents[f] {
				path = append(path, f)
			}
			slices.Reverse(path)
			return outcome{v, len(parents), c.tell(path)}
		}
		m.all(&s)
	}
	return outcome{states: len(parents)}
}

// walk takes random paths through bounds that are too large to search.
func (c *checker) walk(walks int) (o outcome) {
	random := rand.New(rand.NewPCG(1, 2))
	var s, chosen state
	var total float64
	m := stepper{config: c.config, emit: func(n *state) {
		weight := 1.0
		switch {
		case *n == s:
			return
		case n.forked == s.forked && n.branches != s.branches:
			weight = 0.02 // or the many kinds of epoch would use up the history at once
		}
		total += weight
		if random.Float64()*total < weight {
			chosen = *n
		}
	}}
	for range walks {
		s = state{}
		for path := []fingerprint(nil); ; path = append(path, s.fingerprint()) {
			o.states++
			if v := c.check(&s); v != "" {
				return outcome{v, o.states, c.tell(path)}
			}
			total = 0
			m.all(&s)
			if total == 0 {
				break
			}
			s = chosen
		}
	}
	return o
}

// tell puts in words the steps through these states, which follow the first one.
func (c *config) tell(path []fingerprint) (story []string) {
	var s state
	for _, f := range path {
		story = append(story, c.follow(&s, func(n *state, _ string) bool { return n.fingerprint() == f }))
	}
	return story
}

// follow takes the step that matches and returns its words, which are empty if there is none.
func (c *config) follow(s *state, matches func(next *state, words string) bool) (words string) {
	from := *s
	m := stepper{config: c, tells: true}
	m.emit = func(n *state) {
		if matches(n, m.story) {
			*s = *n
			words = m.story
		}
	}
	m.all(&from)
	return words
}
