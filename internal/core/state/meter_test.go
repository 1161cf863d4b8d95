package state_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
)

var ballast = make([]byte, state.MaxCost)

// leaving returns a change that does nothing, and is so large that its update may
// spend only about so much.
func leaving(allowance int) format.Change {
	return format.Change{Action: format.Check, If: format.IfAbsent, Path: fx.Path("absent"), Name: ballast[:state.MaxCost-allowance]}
}

// applyWithin applies a change to a copy of the state, with a limit on its cost.
func (w *world) applyWithin(allowance int, c format.Change) (after state.State, status format.Status, cost int) {
	s := w.update(1, leaving(allowance), c).Structure
	s.Counter = w.Vector.At(s.Device.Slot()) + 1
	s.Settled = s.Counter - 1
	s.Prev = w.Device(new(merkle.Walk), s.Device).Last
	var walk merkle.Walk
	e := w.Begin(&walk, &w.header, noHistory)
	result := fx.Must(e.Apply(&s, format.Hash{}, false))
	return e.State, result.Status, walk.Cost()
}

// The meter can run out at any step of a change that reaches many entries.
func TestAChangeThatRunsOutStopsSoonAndLeavesNothingHalfDone(t *testing.T) {
	w := newWorld(t)
	deep := "deep"
	changes := []format.Change{mkdir("names"), mkdir("pairs"), mkdir("wide"), mkdir("wide/0"), fx.Write("f", 1), fx.Write("plain", 1), mkdir(deep)}
	for i := range 40 {
		pair := fmt.Sprint("pairs/", i)
		changes = append(changes,
			fx.HardLink("f", fmt.Sprint("names/", i)),
			mkdir(pair), fx.Write(pair+"/a", 1), fx.HardLink(pair+"/a", pair+"/b"))
	}
	w.expect(format.OK, w.update(1, changes...))
	for name, c := range map[string]format.Change{
		"write":                  fx.Write("f", 2),
		"first link":             fx.HardLink("plain", "wide/0/g"),
		"further link":           fx.HardLink("f", "wide/0/g"),
		"rename":                 fx.Move("f", "wide/0/g"),
		"rename of a directory":  fx.Move("names", "wide/0/g"),
		"rename onto a name":     fx.Move("plain", "f"),
		"symlink over a name":    fx.Do(format.WriteSymlink, "f"),
		"removal of many names":  fx.Do(format.RemoveTree, "names"),
		"removal of many linked": fx.Do(format.RemoveTree, "pairs"),
	} {
		whole, status, full := w.applyWithin(state.MaxCost, c)
		if status != format.OK {
			t.Fatalf("%s: %v", name, status)
		}
		for allowance := 0; allowance < full; allowance += max(full/300, 50) {
			after, status, cost := w.applyWithin(allowance, c)
			isWhole := after.Files.Hash() == whole.Files.Hash() && after.Registry.Hash() == whole.Registry.Hash()
			if status != format.TooLarge && (status != format.OK || !isWhole) {
				t.Fatalf("%s with %d to spend is %q, and whole is %v", name, allowance, status, isWhole)
			}
			if status == format.TooLarge && cost > allowance+6000 {
				t.Fatalf("%s with %d to spend costs %d", name, allowance, cost)
			}
		}
	}
}

// tallWorld has a directory "tall" that was once as high as it can be, and now holds
// a file and many directories, each with a directory in it.
func tallWorld(t *testing.T) *world {
	w := newWorld(t)
	changes := []format.Change{mkdir("down")}
	for depth := range format.MaxDepth {
		changes = append(changes, mkdir("tall"+strings.Repeat("/d", depth)))
	}
	changes = append(changes, fx.Write("tall/file", 1))
	for i := range 50 {
		changes = append(changes, mkdir(fmt.Sprint("tall/", i)), mkdir(fmt.Sprint("tall/", i, "/inner")))
	}
	w.expect(format.OK, w.update(1, changes...))
	return w
}

func TestARenameIsMeasuredAndMetered(t *testing.T) {
	w := tallWorld(t)
	move := fx.Move("tall", "down/tall")
	w.expect(format.TooDeep, w.update(1, move))
	w.expect(format.OK, w.update(1, fx.Do(format.RemoveTree, "tall/d")))
	if _, status, cost := w.applyWithin(10_000, move); status != format.TooLarge || cost > 20_000 {
		t.Errorf("with little to spend it is %q, and costs %d", status, cost)
	}
	_, _, measured := w.applyWithin(state.MaxCost, move)
	if measured > 40_000 {
		t.Errorf("measuring costs %d, as if it had entered the low directories", measured)
	}
	var files []format.Change
	for i := range 500 {
		files = append(files, fx.Write(fmt.Sprint("tall/file", i), 1))
	}
	w.expect(format.OK, w.update(1, files...))
	if _, status, cost := w.applyWithin(state.MaxCost, move); status != format.OK || cost > measured+2000 {
		t.Errorf("with more files it is %q, and costs %d in place of %d", status, cost, measured)
	}
}

func TestLookingForLeasesCountsTowardsAnUpdatesCost(t *testing.T) {
	w := newWorld(t)
	dir := "d"
	w.expect(format.OK, w.update(1, mkdir(dir)))
	for range format.MaxLeaseDepth - 2 {
		dir += "/d"
		w.expect(format.OK, w.update(1, mkdir(dir)))
	}
	w.expect(format.OK, w.update(1, mkdir(dir+"/leased")))
	write := fx.Write(dir+"/f", 1)
	_, _, alone := w.applyWithin(state.MaxCost, write)
	w.expect(format.OK, w.renewal(2, lease(1, format.SharedLease, dir+"/leased")))
	if _, status, _ := w.applyWithin(alone+1000, write); status != format.TooLarge {
		t.Errorf("with only enough for the write itself it is %q", status)
	}
}

func TestAReadIsMeteredAlikeByThoseWhoProveItAndThoseWhoCheck(t *testing.T) {
	w := newWorld(t)
	var files []format.Change
	for i := range 200 {
		c := fx.Write(fmt.Sprint(i), 1)
		c.Attr.Xattrs = make([]byte, 4000)
		files = append(files, c)
	}
	w.expect(format.OK, w.update(1, files...))
	stat := format.Query{Path: fx.Path("0")}
	list := format.Query{Kind: format.List, Limit: format.MaxPage}
	rehearsal := format.Query{Kind: format.DryRun}
	for name, c := range map[string]struct {
		queries []format.Query
		want    error
	}{
		"a rehearsal first": {[]format.Query{rehearsal, stat}, nil},
		"a rehearsal later": {[]format.Query{stat, rehearsal, stat}, state.ErrTooLarge},
		"a few listings":    {[]format.Query{stat, list, list}, nil},
		"many listings":     {slices.Repeat([]format.Query{list}, 40), state.ErrTooLarge},
	} {
		var looking, visiting merkle.Walk
		found, err := w.QueryAll(&looking, c.queries)
		first := w.VisitAll(&visiting, c.queries)
		if !errors.Is(err, c.want) || looking.Cost() != visiting.Cost() || looking.Cost() > state.MaxBytes {
			t.Errorf("%s: %v, at a cost of %d to check and %d to prove", name, err, looking.Cost(), visiting.Cost())
		}
		if err == nil && (first.Entry.ID != found[0].Entry.ID || first.Tree != found[0].Tree) {
			t.Errorf("%s: the first answer differs", name)
		}
	}
}

func TestSizeIsNeverTooSmall(t *testing.T) {
	w := newWorld(t)
	users := make([]format.User, 500)
	for name, o := range map[string]order{
		"renewal":   w.renewal(1, nil, slices.Repeat([]uint32{1 << 30}, format.MaxHolds)...),
		"amendment": w.amendment(0, format.Edits{Users: users}),
		"update":    w.update(1, slices.Repeat([]format.Change{fx.Move("a/b", "c/d")}, 100)...),
	} {
		if size, encoded := state.StructureSize(&o.Structure), len(codec.Encode(&o.Structure)); size < encoded {
			t.Errorf("%s: %d for %d bytes", name, size, encoded)
		}
	}
}

func TestAnAmendmentIsMetered(t *testing.T) {
	w := newWorld(t)
	dir := ""
	for range format.MaxDepth - 1 {
		dir += "/d"
		c := mkdir(dir)
		w.expect(format.OK, w.update(1, c))
	}
	rule := format.Rule{ID: 1, Path: fx.Path(dir), Writers: everyone}
	w.expect(format.OK, w.amendment(0, rules(rule)))
	w.expect(format.TooLarge, w.amendment(0, rules(slices.Repeat([]format.Rule{rule}, 2000)...)))
}
