package state_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
)

// An inode is what names share in a file system of the usual kind.
type inode struct {
	id    format.Stamp
	kind  format.Kind
	size  uint64
	ctime int64
}

// inodes maps paths to them. It is told only of changes that apply.
type inodes map[string]*inode

func (m inodes) at(name string) (names []string) {
	for other := range m {
		if other == name || strings.HasPrefix(other, name+"/") {
			names = append(names, other)
		}
	}
	return names
}

func (m inodes) remove(name string, now int64) {
	for _, gone := range m.at(name) {
		m[gone].ctime = now
		delete(m, gone)
	}
}

func (m inodes) apply(c format.Change, from, to string, stamp format.Stamp, now int64) {
	switch c.Action {
	case format.WriteFile, format.WriteSymlink, format.MakeDir:
		kind := map[format.Action]format.Kind{format.WriteSymlink: format.Symlink, format.MakeDir: format.Dir}[c.Action]
		if m[from] == nil || m[from].kind != kind {
			m.remove(from, now)
			m[from] = &inode{id: stamp, kind: kind}
		}
		m[from].size = c.Content.Size
		m[from].ctime = now
	case format.HardLink:
		m[to] = m[from]
		m[to].ctime = now
	case format.Rename:
		if m[from] == m[to] {
			return
		}
		m.remove(to, now)
		m[from].ctime = now
		for _, name := range m.at(from) {
			m[to+name[len(from):]] = m[name]
			delete(m, name)
		}
	default:
		m.remove(from, now)
	}
}

func (m inodes) counts(name string) (names uint16, subdirs uint32) {
	for other, n := range m {
		if n == m[name] {
			names++
		}
		if path.Dir(other) == name && n.kind == format.Dir {
			subdirs++
		}
	}
	if names == 1 {
		names = 0
	}
	return names, subdirs
}

func (w *world) stat(name string) format.Entry {
	return w.look(format.Query{Path: fx.Path(name)}).Entry
}

func (w *world) agreesWith(m inodes) {
	if _, want := m.counts("."); w.stat("").Subdirs != want {
		w.t.Fatalf("the root counts %d directories, and has %d", w.stat("").Subdirs, want)
	}
	for _, name := range fx.Paths {
		f := w.Query(new(merkle.Walk), &format.Query{Path: fx.Path(name)})
		want := m[name]
		if (f.Status == format.OK) != (want != nil) {
			w.t.Fatalf("%s: %q, want %+v", name, f.Status, want)
		}
		if want == nil {
			continue
		}
		e := f.Entry
		got := inode{e.ID, e.Kind, e.Content.Size, e.Ctime}
		if e.Kind == format.Dir {
			got.ctime = want.ctime
		}
		names, subdirs := m.counts(name)
		if got != *want || e.Names != names || e.Subdirs != subdirs || string(e.Name) != path.Base(name) {
			w.t.Fatalf("%s is %+v, want %+v with %d names and %d directories", name, e, want, names, subdirs)
		}
	}
}

func (w *world) countRecords() (count int) {
	new(merkle.Walk).Range(w.Registry, nil, func(*merkle.Node, []byte) bool {
		count++
		return true
	})
	return count
}

func TestHardLinksAgreeWithInodes(t *testing.T) {
	skip.Slow(t)
	actions := []format.Action{
		format.WriteFile, format.WriteSymlink, format.MakeDir, format.MakeDir, format.Remove, format.RemoveTree,
		format.HardLink, format.HardLink, format.HardLink, format.HardLink, format.Rename, format.Rename, format.Rename,
	}
	linked := 0
	for seed := range seeded.Seeds(t, 100) {
		r := rand.New(rand.NewPCG(seed, 0))
		w, model := newWorld(t), inodes{}
		w.expect(format.OK, w.update(2, mkdir("other")))
		w.expect(format.OK, w.update(1, fx.Do(format.Remove, "other")))
		records := w.countRecords()
		for now := range int64(250) {
			from, to := fx.Paths[r.IntN(len(fx.Paths))], fx.Paths[r.IntN(len(fx.Paths))]
			c := format.Change{Action: actions[r.IntN(len(actions))]}
			if held := slices.Sorted(maps.Keys(model)); len(held) > 0 && c.Action.HasTo() {
				from = held[r.IntN(len(held))]
			}
			c.Path = fx.Path(from)
			c.Name = []byte(path.Base(from))
			if c.Action.HasTo() {
				c.To = fx.Path(to)
				c.Name = []byte(path.Base(to))
			} else if c.Action <= format.WriteSymlink {
				c.Content.Size = uint64(now)
			}
			o := w.update(1, c)
			o.Update.Time = now
			status := w.epoch(o)[0].Status
			if status == format.OK {
				model.apply(c, from, to, format.NewStamp(1, w.Vector.At(format.DeviceID(1).Slot()), 0), now)
			}
			if status == format.Invalid && !strings.HasPrefix(to, from+"/") {
				t.Fatalf("seed %d: action %d on %s found the registry wrong", seed, c.Action, from)
			}
			if status == format.OK && c.Action == format.HardLink {
				linked++
			}
			w.agreesWith(model)
		}
		for _, name := range []string{"a", "b", "c"} {
			w.epoch(w.update(1, fx.Do(format.RemoveTree, name)))
		}
		if left := w.countRecords() - records; left != 0 {
			t.Fatalf("seed %d: an empty tree leaves %d records", seed, left)
		}
	}
	if linked < 500 {
		t.Fatalf("only %d links were made", linked)
	}
}

func TestHardLinksThatAreRefused(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(1, mkdir("d"), mkdir("own"), fx.Write("f", 1), fx.Write("g", 1)))
	w.expect(format.OK, w.amendment(0, rules(format.Rule{ID: 1, Path: fx.Path("own"), Writers: format.UserSet{Users: []format.UserID{1}}})))
	w.expect(format.OK, w.update(1, fx.Write("own/f", 1)))
	w.expect(format.NotFound, w.update(1, fx.HardLink("none", "h")))
	w.expect(format.NotFound, w.update(1, fx.HardLink("f", "none/h")))
	w.expect(format.NotDir, w.update(1, fx.HardLink("f", "g/h")))
	w.expect(format.Exists, w.update(1, fx.HardLink("f", "g")))
	w.expect(format.Exists, w.update(1, fx.HardLink("f", "f")))
	w.expect(format.Invalid, w.update(1, fx.HardLink("f", "")))
	w.expect(format.IsDir, w.update(1, fx.HardLink("d", "h")))
	w.expect(format.CrossZone, w.update(1, fx.HardLink("f", "own/h")))
	w.expect(format.CrossZone, w.update(2, fx.HardLink("own/f", "h")))
	w.expect(format.Denied, w.update(2, fx.HardLink("own/f", "own/h")))

	// A refused update leaves no record behind.
	records := w.countRecords()
	w.expect(format.Exists, w.update(1, fx.HardLink("f", "d/h"), mkdir("e"), mkdir("e")))
	if w.countRecords() != records || w.stat("").Subdirs != 2 {
		t.Error("a refused update changed the registry")
	}
}

func TestAWriteNeedsTheRightToEveryName(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(2, mkdir("own"), fx.Write("f", 1), fx.HardLink("f", "own/f"), fx.HardLink("f", "g")))
	w.expect(format.OK, w.amendment(0, rules(format.Rule{ID: 1, Path: fx.Path("own"), Writers: format.UserSet{Users: []format.UserID{1}}})))
	w.expect(format.Denied, w.update(2, fx.Write("f", 2)))
	w.expect(format.Denied, w.update(2, fx.Do(format.SetAttr, "f")))
	w.expect(format.OK, w.update(1, fx.Write("f", 3)))
	w.expect(format.OK, w.update(2, fx.Move("f", "moved"), fx.Do(format.Remove, "g")))
	if e := w.stat("own/f"); e.Content.Size != 3 || e.Names != 2 || e.Version.Device() != 1 {
		t.Errorf("the name under the rule has %+v", e)
	}
}

// Histories from before that rule must give the results that they gave.
func TestARenameTakesNoLinkUnderAnotherRuleFromTheSecondVersionOn(t *testing.T) {
	for version, want := range map[uint32]format.Status{format.ApplyFirst: format.OK, format.ApplyConfinedLinks: format.CrossZone} {
		w := newWorld(t)
		w.expect(format.OK, w.update(1, mkdir("own"), mkdir("d"), mkdir("plain"), fx.Write("plain/f", 1)))
		w.expect(format.OK, w.update(1, fx.Write("f", 1), fx.HardLink("f", "g"), fx.HardLink("f", "d/f")))
		settings := w.Policy.Settings
		settings.Apply = version
		edits := rules(format.Rule{ID: 1, Path: fx.Path("own"), Writers: format.UserSet{Users: []format.UserID{1}}})
		edits.Settings = &settings
		w.expect(format.OK, w.amendment(0, edits))
		w.expect(want, w.update(1, fx.Move("g", "own/g")))
		w.expect(want, w.update(1, fx.Move("d", "own/d")))
		w.expect(format.OK, w.update(1, fx.Move("plain", "own/plain")))
	}
}

func TestAFileHasAtMostMaxNames(t *testing.T) {
	skip.Slow(t)
	w := newWorld(t)
	w.expect(format.OK, w.update(1, mkdir("d"), fx.Write("f", 1)))
	for i := range format.MaxNames - 1 {
		w.expect(format.OK, w.update(1, fx.HardLink("f", fmt.Sprint("d/", i))))
	}
	w.expect(format.TooManyNames, w.update(1, fx.HardLink("f", "g")))

	// Each of these writes reaches every name, and the meter counts that.
	flood := slices.Repeat([]format.Change{fx.Write("f", 2)}, 100)
	w.expect(format.TooLarge, w.update(1, flood...))
	walk := new(merkle.Walk)
	w.Query(walk, &format.Query{Kind: format.DryRun, Update: format.Update{Changes: flood}, Stamp: format.NewStamp(1, 1, 0)})
	if walk.Cost() > state.MaxBytes {
		t.Errorf("the refusal cost %d", walk.Cost())
	}
	w.expect(format.OK, w.update(1, fx.Do(format.RemoveTree, "d")))
	if e := w.stat("f"); e.Names != 0 {
		t.Errorf("the last name counts %d", e.Names)
	}
}

// Users who vouch can make up the registry, but not what a protected directory holds.
func TestAFalseListOfNamesChangesNothing(t *testing.T) {
	start := []format.Change{fx.Write("f", 1), fx.Write("g", 1), fx.Write("other", 1)}
	build := func(changes ...format.Change) *world {
		w := newWorld(t)
		w.expect(format.OK, w.update(1, start...))
		w.expect(format.OK, w.update(1, changes...))
		return w
	}
	honest := build(fx.HardLink("f", "a"), fx.HardLink("f", "b"), fx.HardLink("other", "c"), fx.HardLink("other", "d"))
	for what, lie := range map[string]*world{
		"has no list":         build(fx.Write("f", 1)),
		"leaves a name out":   build(fx.HardLink("f", "a")),
		"names another file":  build(fx.HardLink("f", "a"), fx.HardLink("f", "c")),
		"names a missing one": build(fx.HardLink("f", "a"), fx.HardLink("f", "none")),
	} {
		s := state.State{Files: honest.Files, Registry: lie.Registry, Policy: honest.Policy}
		for _, c := range []format.Change{fx.Write("f", 2), fx.HardLink("f", "new"), fx.Move("f", "new"), fx.Do(format.Remove, "f")} {
			update := format.Update{Changes: []format.Change{c}}
			f := s.Query(new(merkle.Walk), &format.Query{Kind: format.DryRun, Update: update, Stamp: format.NewStamp(1, 3, 0)})
			if f.DryRunResult.Status != format.Invalid {
				t.Errorf("with a registry that %s, action %d is %q", what, c.Action, f.DryRunResult.Status)
			}
		}
	}
}

func TestChangingADirectoryDoesNotCountItAgain(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(1, mkdir("d"), fx.Do(format.SetAttr, "d")))
	if count := w.stat("").Subdirs; count != 1 {
		t.Errorf("the root counts %d directories", count)
	}
}

func BenchmarkWriteThroughNames(b *testing.B) {
	for _, count := range []int{1, 2, 10, 100, format.MaxNames} {
		w := newWorld(b)
		for i := range count {
			dir := fmt.Sprint("p", i)
			add := fx.HardLink("p0/modules/lib/f", dir+"/modules/lib/f")
			if i == 0 {
				add = fx.Write("p0/modules/lib/f", 1)
			}
			w.expect(format.OK, w.update(1, mkdir(dir), mkdir(dir+"/modules"), mkdir(dir+"/modules/lib"), add))
		}
		write := w.update(1, fx.Write("p0/modules/lib/f", 2)).Structure
		write.Counter = uint32(count) + 1
		write.Prev = w.Device(new(merkle.Walk), 1).Last
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			var walk merkle.Walk
			for b.Loop() {
				walk = merkle.Walk{}
				e := w.Begin(&walk, &w.header, noHistory)
				fx.Must(e.Apply(&write, format.Hash{}, false))
				e.End(state.Ending{})
			}
			b.ReportMetric(float64(walk.Cost()), "cost")
		})
	}
}

func TestALeaseStandsInTheWayOfAChangeThroughAnotherName(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, mkdir("in"), mkdir("out"), fx.Write("in/f", 1), fx.HardLink("in/f", "out/g")))
	w.expect(format.OK, w.renewal(1, lease(7, format.SharedLease, "in")))
	for _, c := range []format.Change{fx.Write("out/g", 2), fx.HardLink("out/g", "h"), fx.Move("out/g", "h"), fx.Do(format.RemoveTree, "out")} {
		o := w.update(2, c)
		if found := w.BlockingHolds(new(merkle.Walk), &o.Structure); len(found) != 1 || !slices.Equal(found[0].Via, fx.Path("in/f")) {
			t.Errorf("action %d: a node would recall %v", c.Action, found)
		}
		w.expect(format.Leased, o)
	}
	w.expect(format.OK, w.update(2, fx.Write("out/other", 1), fx.Move("out", "moved")))

	// Breaking the lease changes the registry between the update's edits and their commit.
	w.expect(format.OK, w.after(w.size(), w.update(2, fx.HardLink("moved/g", "h"))))
	w.expect(format.OK, w.update(2, fx.Write("h", 3)))
	if e := w.stat("in/f"); e.Content.Size != 3 || e.Names != 3 {
		t.Errorf("the first name has %+v", e)
	}
}

// buriedWorld has device 1 give p/f all the names that it can have, and then move
// them so deep that no update can reach them all. It returns their directory.
func buriedWorld(t *testing.T) (w *world, deep string) {
	w = newWorld(t)
	w.expect(format.OK, w.update(2, mkdir("p"), fx.Write("p/f", 1), mkdir("p/links")))
	for i := range format.MaxNames - 1 {
		w.expect(format.OK, w.update(1, fx.HardLink("p/f", fmt.Sprint("p/links/", i))))
	}
	deep = "p/own"
	for range 100 {
		w.expect(format.OK, w.update(1, mkdir(deep)))
		deep += "/d"
	}
	w.expect(format.OK, w.update(1, fx.Move("p/links", deep)))
	w.expect(format.TooLarge, w.update(2, fx.Write("p/f", 2)))
	return w, deep
}

func TestOneNameCanBeRemovedHoweverFarTheOthersAre(t *testing.T) {
	skip.Slow(t)
	w, deep := buriedWorld(t)
	w.expect(format.OK, w.update(2, fx.Do(format.Remove, "p/f")))
	w.expect(format.OK, w.update(2, fx.Write("p/f", 2)))
	w.expect(format.OK, w.update(0, fx.Do(format.RemoveTree, deep+"/0")))

	// Once the others are within reach, they are one file still, and their count is put right.
	w.expect(format.OK, w.update(0, fx.Move(deep, "links")))
	w.expect(format.OK, w.update(0, fx.Write("links/1", 3)))
	w.expect(format.OK, w.update(0, fx.Do(format.Remove, "links/1")))
	if e := w.stat("links/2"); e.Names != format.MaxNames-3 || e.Content.Size != 3 || w.stat("p/f").Content.Size != 2 {
		t.Errorf("another name has %+v, and the new file %+v", e, w.stat("p/f"))
	}
	w.expect(format.OK, w.update(0, fx.Do(format.RemoveTree, "links")))
	if records := w.countRecords(); records != 4 {
		t.Errorf("the registry has %d records, and not just those of three devices and the root", records)
	}
}

func TestAFalseRegistryStrikesNoNameInAProtectedDirectory(t *testing.T) {
	skip.Slow(t)
	honest, deep := buriedWorld(t)
	lie := *honest
	lie.expect(format.OK, lie.update(2, fx.Do(format.Remove, deep+"/0")))
	for _, w := range []*world{honest, &lie} {
		w.expect(format.OK, w.update(1, fx.Move(deep, "p/links")))
	}
	protected := newWorld(t)
	protected.expect(format.OK, protected.update(1, mkdir("p")))
	protected.expect(format.OK, protected.amendment(0, fx.Protect("p", 1)))

	write := format.Query{Kind: format.DryRun, Stamp: format.NewStamp(1, 9999, 0)}
	write.Update.Changes = []format.Change{fx.Write("p/f", 2)}
	for w, want := range map[*world]format.Status{honest: format.OK, &lie: format.Invalid} {
		s := state.State{Files: honest.Files, Registry: w.Registry, Policy: protected.Policy}
		if got := s.Query(new(merkle.Walk), &write).DryRunResult.Status; got != want {
			t.Errorf("a write is %q, want %q", got, want)
		}
	}
}
