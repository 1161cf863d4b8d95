package resave

import (
	"cmp"
	"math"
	"path"
	"strings"
)

// Programs make one change in several updates: they take a lock file, write a journal, empty a file before they fill
// it, or build under another name. A timeline finds those stretches, so that saving again does not stop inside one.

// A stretch is the states after each of some updates, up to but without to. Updates are numbered within their strand.
type stretch struct {
	from, to int
	flaw     flaw
}

// never is the end of a stretch that has none.
const never = math.MaxInt

// A flaw says what is wrong with saving a state again. Each is worse than the one before.
type flaw uint8

const (
	flawless   flaw = iota
	halfway         // the device had it, in the middle of something
	incomplete      // it has contents that cannot be saved
	exposing        // it has a file in the open that was to become private
)

// A timeline notes what happens in a tree. The nil one notes nothing.
type timeline struct {
	stretches []stretch
	ends      map[*CutOff]int // for each write, the update that did away with its version, or never
	spared    map[*CutOff]bool

	filledIn map[*slot]int       // the update that brought a name into use
	cleared  map[string]clearing // by path
	below    map[string][]string // those paths, by each directory above them
	// Whether a stretch at an old name is one depends on whether that is in use in the end.
	ifUsed, ifUnused map[*slot][]stretch
}

// A clearing has taken an entry from a name that was in use before the split.
type clearing struct {
	update int
	of     *node
}

func newTimeline() *timeline {
	return &timeline{
		ends: map[*CutOff]int{}, spared: map[*CutOff]bool{}, filledIn: map[*slot]int{}, cleared: map[string]clearing{}, below: map[string][]string{},
		ifUsed: map[*slot][]stretch{}, ifUnused: map[*slot][]stretch{},
	}
}

func (l *timeline) beginVersion(x *CutOff) {
	if l != nil {
		l.ends[x] = never
	}
}

// endVersion comes before x gives a file other contents, or takes its last name.
func (l *timeline) endVersion(n *node, x *CutOff) {
	if l == nil || n.write == nil {
		return
	}
	l.ends[n.write] = x.update
	if x.Op == "remove" {
		l.stretches = append(l.stretches, stretch{n.firstWrite.update, x.update, halfway})
	}
	if n.isEmpty() && x.change.Size() > 0 {
		l.stretches = append(l.stretches, stretch{n.write.update, x.update, halfway})
	}
}

func (l *timeline) spare(n *node) {
	if l != nil {
		l.spared[n.write] = true
	}
}

// vacate comes before x leaves a name unused.
func (l *timeline) vacate(at place, x *CutOff) {
	if l == nil {
		return
	}
	if from, isNew := l.filledIn[at.slot]; isNew {
		delete(l.filledIn, at.slot)
		if s := (stretch{from, x.update, halfway}); at.isOld {
			l.ifUnused[at.slot] = append(l.ifUnused[at.slot], s)
		} else {
			l.stretches = append(l.stretches, s)
		}
	}
	if at.isOld {
		l.cleared[at.path] = clearing{x.update, at.now}
		for dir := range upwards(path.Dir(at.path)) {
			l.below[dir] = append(l.below[dir], at.path)
		}
	}
}

// fill comes before x gives a name to n.
func (l *timeline) fill(t *tree, at place, n *node, x *CutOff) {
	if l == nil {
		return
	}
	_, isInUse := l.filledIn[at.slot]
	if isReplaced := at.by == x; !isInUse && !isReplaced {
		l.filledIn[at.slot] = x.update
	}
	for above := range upwards(at.path) {
		c, isCleared := l.cleared[above]
		if isCleared && (above == at.path || at.by == nil && t.slotBelow(c.of, at.path[len(above)+1:], x).was != nil) {
			l.ifUsed[at.slot] = append(l.ifUsed[at.slot], stretch{c.update, x.update, halfway})
		}
	}
	if !n.isDir() {
		delete(l.cleared, at.path)
		return
	}
	for _, name := range l.below[at.path] { // which a directory may bring along
		if c, isCleared := l.cleared[name]; isCleared && t.slotBelow(n, name[len(at.path)+1:], x).now != nil {
			l.ifUsed[at.slot] = append(l.ifUsed[at.slot], stretch{c.update, x.update, halfway})
		}
	}
}

// slotBelow returns the one at a path from a directory. It follows the directories that are there now or, failing that, were before.
func (t *tree) slotBelow(n *node, below string, x *CutOff) *slot {
	s := &slot{now: n}
	for name := range strings.SplitSeq(below, "/") {
		dir := cmp.Or(s.now, s.was)
		if dir == nil || !dir.isDir() {
			return new(slot)
		}
		s = t.slot(dir, name, x)
	}
	return s
}

// finish returns the stretches, once all changes have been played.
func (l *timeline) finish() []stretch {
	for s, stretches := range l.ifUsed {
		if s.now != nil {
			l.stretches = append(l.stretches, stretches...)
		}
	}
	for s, stretches := range l.ifUnused {
		if s.now == nil {
			l.stretches = append(l.stretches, stretches...)
		}
	}
	return l.stretches
}
