package plan

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/lab/seeded"
)

// A disk is one side, by path. The servers' is shared by all machines.
type disk map[string]State

type world struct {
	t        *testing.T
	random   *rand.Rand
	server   disk
	machines []*machine
	clock    uint64
	wanted   map[[32]byte]bool // the edits that no user has overwritten or removed
	moves    int
	log      []string
}

type machine struct {
	disk disk
	top  *Entry
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), server: disk{}, wanted: map[[32]byte]bool{}}
	for range 3 {
		w.machines = append(w.machines, &machine{disk{}, &Entry{Agreed: Dirs}})
	}
	return w
}

func (w *world) fatalf(format string, args ...any) {
	w.t.Helper()
	w.t.Fatalf("%s\n%s", strings.Join(w.log, "\n"), fmt.Sprintf(format, args...))
}

func (w *world) stamp(s State) State {
	w.clock++
	s.Mark = Mark{ID: w.clock}
	return s
}

func (d disk) below(name string) (names []string) {
	for other := range d {
		if strings.HasPrefix(other, name+"/") {
			names = append(names, other)
		}
	}
	slices.Sort(names)
	return names
}

func (d disk) canHold(name string) bool {
	return path.Dir(name) == "." || d[path.Dir(name)].Kind == Dir
}

func (w *world) randomPath() string {
	var parts []string
	for range 1 + w.random.IntN(3) {
		parts = append(parts, string(rune('a'+w.random.IntN(2))))
	}
	return path.Join(parts...)
}

func (w *world) remove(d disk, name string) {
	for _, gone := range append(d.below(name), name) {
		delete(w.wanted, d[gone].Sum)
		delete(d, gone)
	}
}

// edit is one act of a user.
func (w *world) edit(d disk) {
	name, act := w.randomPath(), w.random.IntN(10)
	if !d.canHold(name) {
		name, act = path.Dir(name), 0
	}
	w.log = append(w.log, fmt.Sprintf("  act %d on %s of %p", act, name, d))
	old := d[name]
	switch to := w.randomPath(); {
	case !d.canHold(name):
	case act < 2 && old.Kind != Dir:
		w.remove(d, name)
		d[name] = State{Kind: Dir}
	case act < 2:
	case act < 4:
		w.remove(d, name)
	case act == 4 && old.Kind == File:
		old.Mode ^= 0o100
		d[name] = w.stamp(old)
	case act == 5 && old.Kind != None && d[to].Kind == None && d.canHold(to) && !strings.HasPrefix(to, name+"/"):
		for _, from := range append(d.below(name), name) {
			d[to+strings.TrimPrefix(from, name)] = d[from]
			delete(d, from)
		}
	default:
		w.remove(d, name)
		made := w.stamp(State{Kind: File, Mode: 0o644})
		if act == 6 {
			made.Kind, made.Mode = Symlink, 0
		}
		copy(made.Sum[:], fmt.Sprint(w.clock))
		d[name], w.wanted[made.Sum] = made, true
	}
}

// look fills in one side, of which it may fail to read some entries.
func (w *world) look(e *Entry, prefix string, side Side, d disk, isFlaky bool) {
	for name := range d {
		if dir, base := path.Split(name); dir == prefix {
			e.Ensure(base)
		}
	}
	for _, child := range e.Children {
		child.Now[side] = d[prefix+child.Name]
		if child.Now[side].Kind == Dir { // A directory's sum is not agreed on.
			child.Now[side].Sum[0] = byte(w.clock)
		}
		below := d
		if isFlaky && w.random.IntN(20) == 0 {
			child.Now[side], below = State{Kind: Unknown}, nil
		}
		w.look(child, prefix+child.Name+"/", side, below, isFlaky && below != nil)
	}
}

// sync carries out one plan, and returns how many of its steps change a side. If isFlaky, steps fail,
// the machine is killed in an update, and meanwhile is called between steps.
func (w *world) sync(m *machine, isFlaky bool, meanwhile func()) (changes int) {
	sides := [2]disk{m.disk, w.server}
	w.look(m.top, "", Saved, w.server, isFlaky)
	w.look(m.top, "", Local, m.disk, isFlaky)
	Settle(m.top)
	for _, s := range Steps(m.top) {
		if s.Op != Note {
			changes++
		}
		if isFlaky && w.random.IntN(4) == 0 {
			meanwhile()
		}
		if isFlaky && s.Op != Note && w.random.IntN(10) == 0 {
			continue
		}
		agreed, do := w.prepare(&s, sides)
		w.log = append(w.log, fmt.Sprintf("%p: op %d to side %d at %s, possible: %v", m.disk, s.Op, s.To, s.Path, do != nil))
		if do == nil {
			continue
		}
		if isUpdate := s.To == Saved && s.Op != MoveAside; isFlaky && isUpdate && w.random.IntN(10) == 0 {
			if s.Entry.Sent = &agreed; w.random.IntN(2) == 0 {
				do()
			}
			return changes
		}
		do()
		s.Entry.Agree(agreed)
	}
	return changes
}

// prepare returns no function for a step whose condition does not hold.
func (w *world) prepare(s *Step, sides [2]disk) (agreed Pair, do func()) {
	target, seen := sides[s.To], s.Entry.Now[s.To]
	now, source := target[s.Path], s.Entry.Now[s.To.Other()]
	isAsSeen := now == seen && seen.Kind.IsLeaf()
	switch {
	case s.Op == Note, s.Op == Compare && seen.Kind == source.Kind && seen.Sum == source.Sum:
		return s.Agreed, func() {}
	case (s.Op == Compare || s.Op == MoveAside) && isAsSeen:
		return s.Entry.Agreed, func() {
			w.moves++
			target[fmt.Sprint(s.Path, ".conflict", w.moves)] = now
			delete(target, s.Path)
		}
	case s.Op == Mkdir && now.Kind == None && target.canHold(s.Path):
		return Dirs, func() { target[s.Path] = State{Kind: Dir} }
	case s.Op == Remove && (isAsSeen || seen.Kind == Dir && now.Kind == Dir && len(target.below(s.Path)) == 0):
		return Pair{}, func() { delete(target, s.Path) }
	case s.Op == Copy && target.canHold(s.Path) && (isAsSeen || now.Kind == None && !seen.Kind.IsLeaf()):
		made := w.stamp(source)
		if s.KeepsMode {
			made.Mode = now.Mode
		}
		return s.Outcome(source, made), func() { target[s.Path] = made }
	}
	return Pair{}, nil
}

func (w *world) converge() {
	for range 10 {
		changes := 0
		for _, m := range w.machines {
			changes += w.sync(m, false, nil)
		}
		if changes == 0 {
			return
		}
	}
	w.fatalf("the machines do not come to rest")
}

func sameContents(a, b State) bool { return a.Kind == b.Kind && a.Sum == b.Sum }

func TestThreeMachinesLoseNoEdit(t *testing.T) {
	for seed := range seeded.Seeds(t, 3000) {
		w := newWorld(t, seed)
		pick := func() *machine { return w.machines[w.random.IntN(3)] }
		for range 60 {
			m := pick()
			if w.random.IntN(3) > 0 {
				w.edit(m.disk)
				continue
			}
			w.sync(m, seed%2 == 1, func() {
				if other := pick(); other == m {
					w.edit(m.disk)
				} else {
					w.sync(other, false, nil)
				}
			})
		}
		w.converge()
		for i, m := range w.machines {
			if !maps.EqualFunc(m.disk, w.server, sameContents) {
				w.fatalf("machine %d has %v, and the servers %v", i, slices.Sorted(maps.Keys(m.disk)), slices.Sorted(maps.Keys(w.server)))
			}
		}
		for _, s := range w.server {
			delete(w.wanted, s.Sum)
		}
		for sum := range w.wanted {
			w.fatalf("the edit %s is lost", sum)
		}
	}
}

// Keeping both versions of everything would pass the test above.
func TestALoneWriterIsMirroredWithNoConflict(t *testing.T) {
	for seed := range seeded.Seeds(t, 2000) {
		w := newWorld(t, seed)
		writer := w.machines[0]
		expected := disk{}
		edit := func() {
			if !maps.Equal(writer.disk, expected) {
				w.fatalf("a sync has changed the writer's folder")
			}
			w.edit(writer.disk)
			expected = maps.Clone(writer.disk)
		}
		for range 60 {
			if m := w.machines[w.random.IntN(3)]; w.random.IntN(2) == 0 {
				w.sync(m, true, edit)
			} else {
				edit()
			}
		}
		w.converge()
		for i, m := range w.machines {
			if !maps.EqualFunc(m.disk, expected, func(a, b State) bool { return sameContents(a, b) && a.Mode == b.Mode }) {
				w.fatalf("machine %d has %v, and the writer had %v", i, slices.Sorted(maps.Keys(m.disk)), slices.Sorted(maps.Keys(expected)))
			}
		}
	}
}

func file(contents byte, mode fs.FileMode) State {
	return State{Kind: File, Mode: mode, Sum: [32]byte{contents}}
}

func TestWhatMustStayKeepsItsDirectory(t *testing.T) {
	old := file(1, 0o644)
	removed := func(saved State, more ...*Entry) *Entry {
		children := append([]*Entry{{Name: "f", Now: Pair{old, {}}, Agreed: Pair{old, old}}}, more...)
		return &Entry{Name: "d", Now: Pair{{Kind: Dir}, saved}, Agreed: Dirs, Children: children}
	}
	excluded := &Entry{Name: "g", Now: Pair{{Kind: Excluded}, {}}}
	for name, c := range map[string]struct {
		entry *Entry
		want  []Op
	}{
		"nothing stays":           {removed(State{}), []Op{Remove, Remove}},
		"an exclusion":            {removed(State{}, excluded), []Op{Remove}},
		"an unreadable file":      {removed(State{}, &Entry{Name: "g", Now: Pair{{Kind: Unknown}, {}}, Agreed: Pair{old, old}}), []Op{Remove}},
		"a new file":              {removed(State{}, &Entry{Name: "g", Now: Pair{file(2, 0o644), {}}}), []Op{Mkdir, Remove, Copy}},
		"an exclusion and a file": {removed(file(2, 0o644), excluded), []Op{Remove, Blocked}},
	} {
		var got []Op
		for _, s := range Steps(&Entry{Children: []*Entry{c.entry}}) {
			got = append(got, s.Op)
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: the steps are %v, not %v", name, got, c.want)
		}
	}
}

func TestANewModeAndNewContentsAreBothKept(t *testing.T) {
	w := newWorld(t, 0)
	a, b := w.machines[0].disk, w.machines[1].disk
	a["f"] = file(1, 0o644)
	w.converge()
	a["f"], b["f"] = file(1, 0o755), file(2, 0o644)
	w.converge()
	for _, d := range []disk{a, b, w.server} {
		if got := d["f"]; len(d) != 1 || got.Sum != [32]byte{2} || got.Mode != 0o755 {
			t.Errorf("a side has %v", d)
		}
	}
}
