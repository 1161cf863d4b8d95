package state_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

func (w *world) lockOn(serial uint32, path string, ranges ...format.Range) *format.Acquire {
	id := w.look(format.Query{Path: fx.Path(path)}).Entry.ID
	return &format.Acquire{Serial: serial, Kind: format.RangeLock, Path: fx.Path(path), File: id, Ranges: ranges}
}

func (w *world) obstacles(o order) int { return len(w.BlockingHolds(new(merkle.Walk), &o.Structure)) }

func by(incarnation format.Incarnation, o order) order {
	o.Incarnation = incarnation
	return o
}

func serials(n int) (all []uint32) {
	for i := range n {
		all = append(all, uint32(i))
	}
	return all
}

// fillUp gives an incarnation of device 1 shared leases on the root, with serials from 0.
func (w *world) fillUp(incarnation format.Incarnation, n int) {
	var takes []order
	for i := range n {
		takes = append(takes, by(incarnation, w.renewal(1, lease(uint32(i), format.SharedLease, ""), serials(i)...)))
	}
	w.epoch(takes...)
}

var someBytes = format.Range{End: 10}

func TestWhatCannotBeTaken(t *testing.T) {
	w := newWorld(t)
	deep := "d"
	changes := []format.Change{fx.Write("f", 1), fx.Write("g", 1), fx.Do(format.MakeDir, "up"), fx.Do(format.MakeDir, "up/p")}
	for range format.MaxLeaseDepth + 1 {
		changes = append(changes, fx.Do(format.MakeDir, deep))
		deep += "/d"
	}
	w.expect(format.OK, w.update(0, changes...))
	protected := format.Rule{ID: 1, Path: fx.Path("up/p"), Chain: 1}
	w.expect(format.OK, w.amendment(0, format.Edits{Rules: []format.Rule{protected}}))
	for dir, want := range map[string]format.Status{
		"missing": format.NotFound, "f/below": format.NotDir, "f": format.NotDir,
		"up": format.Invalid, "up/p": format.Invalid, strings.TrimSuffix(deep, "/d"): format.Invalid,
	} {
		w.expect(want, w.renewal(1, lease(1, format.SharedLease, dir)))
	}
	if w.Policy.Leasable(fx.Path("up/p/inside")) {
		t.Error("a directory inside a protected one can be leased")
	}
	w.expect(format.Invalid, by(0, w.renewal(1, rootLock(1, false))))
	w.expect(format.Invalid, w.renewal(1, w.lockOn(1, "f")))
	replaced := w.lockOn(1, "f", someBytes)
	replaced.Path = fx.Path("g")
	w.expect(format.Conflict, w.renewal(1, replaced))

	// A hold that is kept can only be given other ranges.
	w.expect(format.OK, w.renewal(1, w.lockOn(1, "f", someBytes)))
	w.expect(format.OK, w.renewal(1, lease(2, format.SharedLease, "d"), 1))
	otherKind := w.lockOn(1, "f", someBytes)
	otherKind.Kind = format.FileLock
	for _, take := range []*format.Acquire{otherKind, w.lockOn(1, "g", someBytes), lease(2, format.SharedLease, "d")} {
		w.expect(format.Invalid, w.renewal(1, take, 1, 2))
	}
	w.expect(format.OK, w.renewal(1, w.lockOn(1, "f", format.Range{End: 20, Exclusive: true}), 1))
	w.expect(format.OK, w.renewal(1, nil, 1))
	w.expect(format.Lost, w.renewal(1, nil, 1, 2))
	if found := w.look(format.Query{Kind: format.Locks, Lock: format.RangeLock, Stamp: otherKind.File}).Locks; len(found) != 1 || found[0].Renewed != w.size()-1 {
		t.Errorf("found %+v", found)
	}
}

func TestOnlyThoseWhoMayActMeetObstacles(t *testing.T) {
	w, _ := leasedWorld(t)
	root := w.Policy.Rules[0]
	root.Readers = &format.UserSet{Users: []format.UserID{1, 2}}
	root.Writers = format.UserSet{Users: []format.UserID{0}}
	w.expect(format.OK, w.amendment(0, format.Edits{Rules: []format.Rule{root}}))
	for name, c := range map[string]struct {
		order
		want int
	}{
		"a write":                  {w.update(0, fx.Write("a/b/f", 1), fx.Do(format.RemoveTree, "a")), 1},
		"an administrator's take":  {w.renewal(0, lease(1, format.ExclusiveLease, "a")), 1},
		"a reader's write":         {w.update(2, fx.Write("a/b/f", 1)), 0},
		"a reader's take":          {w.renewal(2, lease(1, format.ExclusiveLease, "a")), 0},
		"a stranger's take":        {w.renewal(99, lease(1, format.ExclusiveLease, "a")), 0},
		"a directory that is made": {w.update(0, fx.Do(format.MakeDir, "a/b")), 0},
		"a renewal":                {w.renewal(0, nil), 0},
	} {
		if got := w.obstacles(c.order); got != c.want {
			t.Errorf("%s meets %d", name, got)
		}
	}
}

func TestAnIncarnationAndADeviceHaveRoomForSoManyHolds(t *testing.T) {
	w := newWorld(t)
	const last = format.MaxHolds - 1
	w.fillUp(1, last)
	w.expect(format.OK, w.renewal(1, rootLock(last, false), serials(last)...))
	w.expect(format.Locked, w.renewal(1, rootLock(1000, false), serials(format.MaxHolds)...))
	w.expect(format.OK, w.renewal(1, rootLock(last, true), serials(format.MaxHolds)...))
	w.fillUp(2, format.MaxHolds)
	w.fillUp(3, format.MaxHolds)
	w.fillUp(4, last)
	w.fillUp(5, 1)
	w.expect(format.OK, w.renewal(1, nil, serials(format.MaxHolds)...))

	// Incarnation 2 has been silent the longest, so it is 3 that makes room for it, and it for 5.
	more := lease(1000, format.SharedLease, "")
	w.expect(format.Locked, by(5, w.renewal(1, more, 0)))
	own := by(2, w.renewal(1, more, 0))
	if w.BlockingHolds(new(merkle.Walk), &own.Structure)[0].Incarnation != 3 {
		t.Error("the wrong incarnation is in the way")
	}
	w.epoch(w.after(w.size(), by(5, w.renewal(1, more, 0)))) // it may break only some of them
	w.expect(format.OK, by(5, w.renewal(1, more, 0)))
	w.expect(format.Lost, by(2, w.renewal(1, nil, 0)))
	w.expect(format.OK, by(3, w.renewal(1, nil, serials(format.MaxHolds)...)))
}

func TestTheLocksOfOneFileFitInARecord(t *testing.T) {
	w := newWorld(t)
	var ranges []format.Range
	for i := range uint64(format.MaxRanges) {
		ranges = append(ranges, format.Range{Start: math.MaxUint64 - 2*i - 1, End: math.MaxUint64 - 2*i})
	}
	granted := 0
	for granted < 30 && w.epoch(w.renewal(1, w.lockOn(uint32(granted), "", ranges...), serials(granted)...))[0].Status == format.OK {
		granted++
	}
	if granted != 11 {
		t.Errorf("%d locks of 1,350 bytes each were granted", granted)
	}
}

func TestOneUpdateBreaksNoMoreThanItsShare(t *testing.T) {
	w := newWorld(t)
	for incarnation := range format.Incarnation(4) {
		w.fillUp(incarnation+1, format.MaxHolds)
	}
	w.expect(format.OK, w.renewal(2, lease(1, format.SharedLease, "")))
	write := w.after(w.size(), w.update(0, fx.Write("f", 1)))
	if n := w.obstacles(write); n == 0 || n > state.MaxBlockingHolds {
		t.Fatalf("%d obstacles", n)
	}
	write.Counter = 1
	var walk merkle.Walk
	result := fx.Must(w.Begin(&walk, &w.header, noHistory).Apply(&write.Structure, write.Hash(), false))
	if result.Status != format.Leased || walk.Cost() > 3<<20 {
		t.Errorf("%v, at a cost of %d", result.Status, walk.Cost())
	}
}

func TestALargeUpdateUnderItsOwnLeaseApplies(t *testing.T) {
	w, _ := leasedWorld(t)
	var changes []format.Change
	for i := range format.MaxChanges {
		changes = append(changes, fx.Write(fmt.Sprint("a/b/", i), 1))
	}
	w.expect(format.OK, by(1, w.update(1, changes...)))
}

func TestTheClockForgetsARevokedDevice(t *testing.T) {
	w, renewed := leasedWorld(t)
	w.epoch(w.seal(2, renewed))
	revoked := team.Policy.Devices[2]
	revoked.Revoked = true
	w.expect(format.OK, w.amendment(0, format.Edits{Devices: []format.Device{revoked}}))
	w.epoch(w.seal(1, renewed-1))
	w.wantClock(1, 0, 0)
	w.epoch(w.seal(0, renewed), w.seal(1, renewed))
	w.wantClock(1, renewed, 0)
}

func TestTheOnlyUsersWordIsEnough(t *testing.T) {
	alone := fx.NewTeam(0)
	w := &world{&state.State{Policy: alone.Policy}, t, state.Genesis(alone.Policy)}
	w.expect(format.OK, w.renewal(0, rootLock(1, true)))
	renewed := w.size()
	w.expect(format.OK, w.after(renewed, by(2, w.renewal(0, rootLock(1, true)))))
	w.wantClock(1, renewed, 0)
}

func TestFollowingAnUpdateGivesTheTrueDirectoryOrNothing(t *testing.T) {
	link := func(from, to string) format.Change {
		c := fx.Move(from, to)
		c.Action = format.HardLink
		return c
	}
	for name, c := range map[string]struct {
		before    []format.Change
		change    format.Change
		known     bool
		displaces bool
	}{
		"write":              {change: fx.Write("a/b/new", 1), known: true},
		"rename inside":      {change: fx.Move("a/b/f", "a/b/g"), known: true},
		"chmod itself":       {change: fx.Do(format.SetAttr, "a/b"), known: true},
		"ensure ancestor":    {change: fx.Do(format.EnsureDir, "a"), known: true},
		"check ancestor":     {change: fx.Do(format.Check, "a"), known: true},
		"write outside":      {change: fx.Write("c/f", 2), known: true},
		"rename outside":     {change: fx.Move("c/f", "c/g"), known: true},
		"rename in":          {change: fx.Move("c/f", "a/b/g")},
		"rename out":         {change: fx.Move("a/b/f", "c/g")},
		"link inside":        {change: link("a/b/f", "a/b/g")},
		"write another name": {before: []format.Change{link("c/f", "a/b/g")}, change: fx.Write("c/f", 2)},
		"write a linked one": {before: []format.Change{link("c/f", "a/b/g")}, change: fx.Write("a/b/g", 2)},
		"beside a link":      {before: []format.Change{link("c/f", "a/b/g")}, change: fx.Write("a/b/f", 2), known: true},
		"mkdir far from one": {before: []format.Change{link("c/f", "a/b/g")}, change: fx.Do(format.MakeDir, "e"), known: true},
		"chmod ancestor":     {change: fx.Do(format.SetAttr, "a"), displaces: true},
		"remove itself":      {change: fx.Do(format.RemoveTree, "a/b"), displaces: true},
		"rename onto it":     {before: []format.Change{fx.Do(format.Remove, "a/b/f")}, change: fx.Move("c", "a/b"), displaces: true},
	} {
		w, dir := newWorld(t), fx.Path("a/b")
		w.expect(format.OK, w.update(0, fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "a/b"), fx.Do(format.MakeDir, "c")))
		w.expect(format.OK, w.update(0, append([]format.Change{fx.Write("a/b/f", 1), fx.Write("c/f", 1)}, c.before...)...))
		cached := state.State{Policy: w.Policy, Files: merkle.Overlay(nil, dir, merkle.Older(w.Files, dir), nil)}
		update := w.update(1, c.change)
		update.Counter = 1
		w.expect(format.OK, update)
		if state.Displaces(&c.change, dir) != c.displaces {
			t.Errorf("%s: wrong about displacing", name)
		}
		files, known := cached.ApplyWithin(&update.Structure, dir)
		if !c.displaces && (known != c.known || known && merkle.Older(files, dir).Hash() != merkle.Older(w.Files, dir).Hash()) {
			t.Errorf("%s: known is %v, or the directory is wrong", name, known)
		}
	}
}

func TestFollowingNeedsEveryPartThatItLooksAt(t *testing.T) {
	w, _ := leasedWorld(t)
	w.expect(format.OK, by(1, w.update(1, fx.Write("a/b/f", 1))))
	dir := fx.Path("a/b")
	leaf := merkle.Older(w.Files, dir)
	shut := new(merkle.Walk).WithChildren(leaf, merkle.Stub(leaf.Children().Hash(), nil, 0))
	for _, c := range []struct {
		leaf *merkle.Node
		path string
	}{{shut, "a/b/g"}, {merkle.Stub(leaf.Hash(), nil, 0), "c/f"}} {
		cached := state.State{Policy: w.Policy, Files: merkle.Overlay(nil, dir, c.leaf, nil)}
		update := w.update(1, fx.Write(c.path, 1))
		if _, known := cached.ApplyWithin(&update.Structure, dir); known {
			t.Errorf("%s was followed through a stub", c.path)
		}
	}
}

// makeDeep makes a directory as deep as a lease can be, below one that exists.
func (w *world) makeDeep(below string) (dir string) {
	var changes []format.Change
	for dir = below; len(fx.Path(dir)) < format.MaxLeaseDepth; {
		dir += "/d"
		changes = append(changes, fx.Do(format.EnsureDir, dir))
	}
	w.expect(format.OK, w.update(0, changes...))
	return dir
}

// A writer could otherwise hide another's lease behind many of its own.
func TestASearchThatStopsShortLetsNoUpdateThrough(t *testing.T) {
	w := newWorld(t)
	w.expect(format.OK, w.update(0, fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "a/victim")))
	var takes []order
	for i := range format.MaxHolds {
		top := fmt.Sprint("a/", i)
		w.expect(format.OK, w.update(0, fx.Do(format.MakeDir, top)))
		takes = append(takes, w.renewal(1, lease(uint32(i), format.SharedLease, w.makeDeep(top)), serials(i)...))
	}
	w.epoch(takes...)
	w.expect(format.OK, w.renewal(2, lease(1, format.ExclusiveLease, "a/victim")))
	w.expect(format.Leased, by(1, w.update(1, fx.Move("a", "z"))))
}

// Or behind many changes, which leave no room to look for it.
func TestAnUpdateTooLargeToSearchIsRefused(t *testing.T) {
	w, _ := leasedWorld(t)
	deep := w.makeDeep("c")
	padded := func(n int) order {
		changes := slices.Repeat([]format.Change{fx.Write(deep+"/f", 1)}, n)
		o := by(1, w.update(2, append(changes, fx.Write("a/b/f", 1))...))
		o.Counter = w.Vector.At(o.Device.Slot()) + 1
		o.Prev = w.Device(new(merkle.Walk), o.Device).Last
		return o
	}
	w.expect(format.OK, w.renewal(2, lease(1, format.SharedLease, deep)))
	for n := 1; n < format.MaxChanges; n += 1 + n/10 {
		o := padded(n)
		result := fx.Must(w.Begin(new(merkle.Walk), &w.header, noHistory).Apply(&o.Structure, o.Hash(), false))
		if result.Status == format.TooLarge {
			return
		}
		if result.Status != format.Leased {
			t.Fatalf("behind %d changes: %v", n, result.Status)
		}
	}
	t.Error("no update was too large")
}
