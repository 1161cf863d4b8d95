package state_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/state"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
)

const cutoff = 100

var partialPolicy = fx.NewPresentTeam(0, 1, 2).Policy

func newPartialWorld(t *testing.T) *world {
	return &world{&state.State{Policy: partialPolicy}, t, state.Genesis(partialPolicy)}
}

func TestEarlierRulesHaveNoPartialLeases(t *testing.T) {
	w, _ := leasedWorld(t)
	w.expect(format.Invalid, w.renewal(2, partialLease("a", cutoff)))
}

func (w *world) updateAt(time int64, changes ...format.Change) order {
	o := w.update(2, changes...)
	o.Update.Time = time
	return o
}

func partialLease(dir string, cutoff int64) *format.Acquire {
	return &format.Acquire{Serial: 1, Path: fx.Path(dir), Cutoff: cutoff}
}

func TestAPartialLeaseLetsOnlyActiveEntriesChange(t *testing.T) {
	type changes = []format.Change
	for name, c := range map[string]struct {
		changes changes
		want    format.Status
	}{
		"active file":             {changes{fx.Write("a/quiet/log", 2)}, format.OK},
		"new name, active dir":    {changes{fx.Write("a/busy/tmp", 1), fx.Move("a/busy/tmp", "a/busy/new")}, format.OK},
		"new tree, active dir":    {changes{fx.Do(format.MakeDir, "a/busy/d"), fx.Write("a/busy/d/f", 1)}, format.OK},
		"removal, active dir":     {changes{fx.Do(format.Remove, "a/busy/new")}, format.OK},
		"old file, active dir":    {changes{fx.Write("a/busy/old", 2)}, format.Leased},
		"old file after a spared": {changes{fx.Write("a/busy/new", 2), fx.Write("a/busy/old", 2)}, format.Leased},
		"new name, quiet dir":     {changes{fx.Write("a/quiet/new", 1)}, format.Leased},
		"removal, quiet dir":      {changes{fx.Do(format.Remove, "a/quiet/log")}, format.Leased},
		"move of an active dir":   {changes{fx.Move("a/busy", "z")}, format.Leased},
		"move of the leased dir":  {changes{fx.Move("a", "z")}, format.Leased},
	} {
		t.Run(name, func(t *testing.T) {
			w := newPartialWorld(t)
			w.expect(format.OK, w.updateAt(cutoff-1, fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "a/busy"),
				fx.Do(format.MakeDir, "a/quiet"), fx.Write("a/busy/old", 1), fx.Write("a/quiet/log", 1)))
			w.expect(format.OK, w.updateAt(cutoff, fx.Write("a/busy/new", 1), fx.Write("a/quiet/log", 1)))
			w.expect(format.OK, w.renewal(1, partialLease("a", cutoff)))
			w.expect(c.want, w.updateAt(cutoff, c.changes...))
		})
	}
}

func TestACutoffIsEncodedAndMustBePositive(t *testing.T) {
	var got format.Acquire
	want := partialLease("a", 1<<60)
	if err := codec.Decode(codec.Encode(want), &got); err != nil || !reflect.DeepEqual(&got, want) {
		t.Fatalf("got %+v, %v", got, err)
	}
	if codec.Decode([]byte{1, 4, 0, 0}, new(format.Acquire)) == nil {
		t.Fatal("a cutoff of 0 gives a shared lease a second encoding")
	}
}

// promised returns what a holder may show of a query's answer, and whether it may show more than a directory's attributes.
func (w *world) promised(q *format.Query, cutoff int64, wasCovered bool) (string, bool) {
	found := w.Query(new(merkle.Walk), q)
	visible := func(e format.Entry, withTimes bool) format.Entry {
		e.Height, e.Linked = 0, 0
		if e.Kind == format.Dir && !withTimes {
			e.Ctime, e.Mtime, e.Subdirs = 0, 0, 0
		}
		return e
	}
	shown := fmt.Sprint(found.Status, visible(found.Entry, wasCovered))
	for i := 0; wasCovered && i < len(found.Children); i++ {
		shown += fmt.Sprint(found.Children[i].Tag, visible(*found.Children[i].Decode(new(format.Entry)), false))
	}
	return shown, state.CoversPartially(w.Files, cutoff, q, &found)
}

// The writer's clock jumps back and forth here, and it also sets false ctimes.
func TestNothingThatAPartialLeaseCoversEverChanges(t *testing.T) {
	paths := []string{"a", "out", "a/x", "a/y", "a/x/x", "a/x/y", "a/y/x", "a/y/y", "a/x/x/x", "out/x"}
	passed := 0
	for seed := range seeded.Seeds(t, 150) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := newPartialWorld(t)
		w.expect(format.OK, w.updateAt(cutoff, fx.Do(format.MakeDir, "a")))
		for range 25 {
			w.epoch(w.randomUpdate(r, paths[1:]))
		}
		cutoffs := []int64{cutoff, cutoff - r.Int64N(2)}
		for device, cutoff := range cutoffs {
			w.expect(format.OK, w.renewal(format.DeviceID(device), partialLease("a", cutoff)))
		}
		for range 60 {
			before, o := *w, w.randomUpdate(r, paths)
			w.epoch(o)
			if w.Files == before.Files {
				continue
			}
			if top := (format.Query{Path: fx.Path("a")}); w.look(top).Tree != before.look(top).Tree {
				passed++
			}
			for _, path := range paths {
				if path[0] == 'a' {
					w.wantKept(&before, path, fmt.Sprintf("seed %d, %+v", seed, o.Update))
				}
			}
		}
	}
	if passed < 300 {
		t.Fatalf("only %d updates passed a lease", passed)
	}
}

// A node recalls only what BlockingHolds names. An update that met any other lease would wait for as long as that is renewed.
func TestEveryPartialLeaseInTheWayCanBeRecalled(t *testing.T) {
	paths := []string{"out", "a/x", "a/y", "a/x/x", "a/x/y", "a/y/x", "out/x"}
	refused := 0
	for seed := range seeded.Seeds(t, 100) {
		r := rand.New(rand.NewPCG(seed, 1))
		w := newPartialWorld(t)
		w.expect(format.OK, w.updateAt(cutoff, fx.Do(format.MakeDir, "a")))
		w.expect(format.OK, w.renewal(1, partialLease("a", cutoff)))
		for range 40 {
			o := w.randomUpdate(r, paths)
			named := w.obstacles(o)
			if w.epoch(o)[0].Status != format.Leased {
				continue
			}
			refused++
			if named == 0 {
				t.Fatalf("seed %d: no lease is named for %+v", seed, o.Update)
			}
		}
	}
	if refused < 100 {
		t.Fatalf("only %d updates met the lease", refused)
	}
}

func (w *world) wantKept(before *world, path, cause string) {
	for _, kind := range []format.QueryKind{format.Stat, format.List} {
		q := &format.Query{Kind: kind, Path: fx.Path(path), Limit: format.MaxPage}
		_, covered := before.promised(q, cutoff, false)
		found := before.Query(new(merkle.Walk), q)
		isDir := found.Status == format.OK && found.Entry.Kind == format.Dir
		want, _ := before.promised(q, cutoff, covered)
		got, stillCovered := w.promised(q, cutoff, covered)
		if (covered || isDir) && got != want || covered && !stillCovered {
			w.t.Fatalf("%s: %s was\n%s\nand is\n%s", cause, path, want, got)
		}
	}
}

func (w *world) randomUpdate(r *rand.Rand, paths []string) order {
	path := func() string { return paths[r.IntN(len(paths))] }
	time := func() int64 { return cutoff - 2 + r.Int64N(12) }
	var changes []format.Change
	for range 1 + r.IntN(1+r.IntN(3)) {
		setCtime := fx.Do(format.SetAttr, path())
		setCtime.Fields = format.FieldCtime
		setCtime.Ctime = time()
		choices := []format.Change{
			fx.Write(path(), 1+r.Uint64N(9)), fx.Write(path(), 1), fx.Do(format.EnsureDir, path()), fx.Do(format.MakeDir, path()),
			fx.Do(format.RemoveTree, path()), fx.Move(path(), path()), fx.HardLink(path(), path()), setCtime,
		}
		changes = append(changes, choices[r.IntN(len(choices))])
	}
	return w.updateAt(time(), changes...)
}
