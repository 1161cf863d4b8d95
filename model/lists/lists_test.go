// Package lists is a model of touch lists, which tries every history of up to three epochs on a small tree.
//
// It has one history, since package pins shows that a fork is found. The claim is that a read, or an answer from the cache
// under a lease, is the same as at every state that somebody had given out a result from when it began. The servers choose
// the state that answers, and may leave a path out of a list, make an epoch up, or make one as releases before lists did.
package lists

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// A rule is a part of the protocol that a search can take away.
type rule string

const (
	meetsAbove     rule = "a change above a path meets it"
	meetsAt        rule = "a change at a path meets it"
	meetsBelow     rule = "a change below a path meets it"
	listsSource    rule = "a rename lists where it comes from"
	listsTarget    rule = "a rename lists where it goes"
	listsEveryName rule = "a linked file lists every name"
	amendsAll      rule = "an amendment touches everything"
	pingsMeetAll   rule = "a ping meets an amendment"
	oldTouchesAll  rule = "an epoch with no list touches everything"
	replayChecks   rule = "replay checks the list"
	everyList      rule = "a reader checks every list up to its ticket"
	stateAccepted  rule = "the state that answers is accepted"
	ancestorsLate  rule = "a read of its ancestors' hashes is late"
	registryLate   rule = "a read of the registry is late"
	loneReaderLate rule = "a reader who accepts no vouches believes no list"
	cacheAfterTake rule = "a lease's cache is filled from a state that holds the lease"
)

var rules = []rule{
	meetsAbove, meetsAt, meetsBelow, listsSource, listsTarget, listsEveryName, amendsAll, pingsMeetAll,
	oldTouchesAll, replayChecks, everyList, stateAccepted, ancestorsLate, registryLate, loneReaderLate, cacheAfterTake,
}

// A path has a letter for each name. The root is the empty one, and the reader may lease the directory a.
var paths = [...]string{"a", "af", "ag", "b", "bf", "bg"}

const leasedDir = "a"

// An entry with the file 0 is absent. Those with the same file are its names.
type entry struct{ file, version uint8 }

type state struct {
	entries  [len(paths)]entry
	policy   uint8
	isLeased bool // this is in the registry
}

var start = state{entries: [...]entry{{1, 0}, {2, 0}, {3, 0}, {4, 0}, {2, 0}, {}}}

func (s *state) at(path string) *entry { return &s.entries[slices.Index(paths[:], path)] }

func overlap(p, q string) bool { return strings.HasPrefix(p, q) || strings.HasPrefix(q, p) }

// An op changes a state, and returns its list.
type op struct {
	name string
	do   func(m *model, s *state, stamp uint8) (list []string)
}

var ops = []op{
	{"nothing", func(*model, *state, uint8) []string { return nil }},
	{"take the lease", func(_ *model, s *state, _ uint8) []string { s.isLeased = true; return nil }},
	{"amend", func(m *model, s *state, _ uint8) []string { s.policy++; return m.unless(amendsAll, "") }},
	write("af"), write("ag"), write("bg"), move("ag", "bg"), move("a", "b"), move("b", "a"), move("bf", ""), move("b", ""),
}

func write(path string) op {
	return op{"write " + path, func(m *model, s *state, stamp uint8) []string {
		if s.at(path[:1]).file == 0 {
			return nil
		}
		if s.at(path).file == 0 {
			s.at(path).file = 10 + stamp
		}
		list := []string{path}
		for _, name := range paths {
			if s.at(name).file == s.at(path).file {
				s.at(name).version = stamp
				list = append(list, m.unless(listsEveryName, name)...)
			}
		}
		return list
	}}
}

// move replaces a subtree with another, or removes one if there is no target.
func move(from, to string) op {
	return op{fmt.Sprintf("move %q to %q", from, to), func(m *model, s *state, _ uint8) []string {
		if s.at(from).file == 0 || len(to) > 1 && s.at(to[:1]).file == 0 {
			return nil
		}
		for _, path := range paths {
			if rest, isMoved := strings.CutPrefix(path, from); isMoved {
				if to != "" {
					*s.at(to + rest) = *s.at(path)
				}
				*s.at(path) = entry{}
			}
		}
		if to == "" {
			return []string{from}
		}
		return append(m.unless(listsSource, from), m.unless(listsTarget, to)...)
	}}
}

type form uint8

const (
	honest   form = iota
	unlisted      // it is from before the upgrade
	omitting      // its list is empty
	madeUp        // its tree is, too
	forms
)

type epoch struct {
	story string
	state
	list    []string
	hasList bool
	// isTrue says that it passes replay, as all before it do. isVouched says that others may finish on it.
	isTrue, isVouched bool
}

// A query gives a part of a state.
type query struct {
	name, path string
	lateBy     rule
	isPing     bool
	answer     func(*state) state
}

func subtree(path string) func(*state) state {
	return func(s *state) state {
		part := state{policy: s.policy}
		for i, p := range paths {
			if strings.HasPrefix(p, path) {
				part.entries[i] = s.entries[i]
			}
		}
		return part
	}
}

var queries = func() []query {
	list := []query{
		{name: "a ping", isPing: true, answer: subtree("none")},
		{name: "the ancestors of ag", path: "ag", lateBy: ancestorsLate, answer: subtree("")},
		{name: "the holds on a", path: "a", lateBy: registryLate, answer: func(s *state) state { return state{isLeased: s.isLeased} }},
	}
	for _, path := range append(paths[:], "") {
		list = append(list, query{name: fmt.Sprintf("%q", path), path: path, answer: subtree(path)})
	}
	return list
}()

type model struct {
	without rule
	// isAlone has the reader replay everything, while enough users vouch for any list.
	isAlone bool

	keptState, keptUnderLease bool // these must be reached
}

func (m *model) unless(r rule, path string) []string {
	if m.without == r {
		return nil
	}
	return []string{path}
}

func (m *model) meets(e *epoch, q *query) bool {
	if !e.hasList {
		return m.without != oldTouchesAll
	}
	return slices.ContainsFunc(e.list, func(changed string) bool {
		switch {
		case q.isPing:
			return changed == "" && m.without != pingsMeetAll
		case changed == q.path:
			return m.without != meetsAt
		case len(changed) < len(q.path):
			return overlap(changed, q.path) && m.without != meetsAbove
		}
		return overlap(changed, q.path) && m.without != meetsBelow
	})
}

// mayAnswer is the reader's decision. Its ticket is in an epoch after the history, with the policy of the state that answers.
func (m *model) mayAnswer(history []epoch, from int, q *query) bool {
	isLate := q.lateBy != "" && m.without != q.lateBy || m.isAlone && m.without != loneReaderLate
	between := history[from+1:]
	if m.without == everyList && len(between) > 1 {
		between = between[1:]
	}
	if !history[from].isTrue && m.without != stateAccepted || isLate && len(between) > 0 {
		return false
	}
	return !slices.ContainsFunc(between, func(e epoch) bool { return m.meets(&e, q) })
}

// isStale reports whether somebody may have finished on a state, later than this one or the last true one, with another answer.
func isStale(history []epoch, from int, answer func(*state) state) bool {
	for i := range history {
		isLatest := i+1 == len(history) || !history[i+1].isVouched
		if history[i].isVouched && (i > from || isLatest) && answer(&history[i].state) != answer(&history[from].state) {
			return true
		}
	}
	return false
}

// check tries every read whose ticket follows a history.
func (m *model) check(history []epoch) (violation string) {
	for from := range history {
		for i := range queries {
			q := &queries[i]
			if !m.mayAnswer(history, from, q) {
				continue
			}
			if isStale(history, from, q.answer) {
				return fmt.Sprintf("a read of %s from state %d is stale", q.name, from)
			}
			last := &history[len(history)-1]
			isBehind := last.isTrue && last.entries != history[from].entries
			m.keptState = m.keptState || isBehind
			// The witness shows more of the leased directory than the lists were held against.
			isLeased := history[from].isLeased || m.without == cacheAfterTake && last.isLeased
			if !isLeased || !strings.HasPrefix(q.path, leasedDir) {
				continue
			}
			if isStale(history, from, subtree(leasedDir)) {
				return fmt.Sprintf("a read of %s from state %d leaves a stale cache", q.name, from)
			}
			m.keptUnderLease = m.keptUnderLease || isBehind
		}
	}
	return ""
}

func (m *model) next(last *epoch, o *op, f form, stamp uint8) epoch {
	e := epoch{o.name + []string{"", ", with no list", ", with an empty list", ", made up"}[f], last.state, nil, f != unlisted, last.isTrue, last.isVouched}
	e.list = o.do(m, &e.state, stamp)
	if last.isLeased && e.policy == last.policy && subtree(leasedDir)(&e.state) != subtree(leasedDir)(&last.state) {
		e.state, e.list = last.state, nil // apply refuses it
	}
	switch {
	case f == madeUp:
		e.entries, e.list = [len(paths)]entry{}, nil
		e.isTrue, e.isVouched = false, false
	case f == omitting && len(e.list) > 0:
		e.list = nil
		e.isTrue = e.isTrue && m.without == replayChecks
		e.isVouched = e.isVouched && (e.isTrue || m.isAlone)
	}
	return e
}

// search returns the story of a violation in the histories that have up to so many more epochs, or nothing.
func (m *model) search(history []epoch, more int) string {
	if violation := m.check(history); violation != "" || more == 0 {
		return violation
	}
	for i := range ops {
		for f := range forms {
			e := m.next(&history[len(history)-1], &ops[i], f, uint8(len(history)))
			if story := m.search(append(history, e), more-1); story != "" {
				return e.story + "\n" + story
			}
		}
	}
	return ""
}

func (m *model) run() string {
	return m.search([]epoch{{state: start, isTrue: true, isVouched: true}}, 3)
}

func TestNoReadMissesFinishedWork(t *testing.T) {
	for _, m := range []model{{}, {isAlone: true}} {
		if story := m.run(); story != "" {
			t.Error(story)
		}
		if !m.isAlone && (!m.keptState || !m.keptUnderLease) {
			t.Error("no read was answered from before a change")
		}
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, r := range rules {
		story := (&model{without: r, isAlone: r == loneReaderLate}).run()
		if story == "" {
			t.Errorf("nothing goes wrong unless %s", r)
		}
		t.Logf("unless %s:\n%s", r, story)
	}
}
