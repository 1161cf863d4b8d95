package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/seeded"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
)

// Directories that need several pages and an outline are filled, rewritten, moved
// and emptied. Each kept state must read the same from disk, and exactly its
// blocks and those of later ones must be live.
func TestLargeDirectoriesKeepTheirPast(t *testing.T) {
	skip.Slow(t)
	for seed := range seeded.Seeds(t, 3) {
		if seed > 0 && testing.Short() {
			break
		}
		a, r := newAging(t), rand.New(rand.NewPCG(seed, 7))
		was, heads := map[uint64]map[format.Hash]bool{}, map[uint64]format.Head{}
		for step := range 60 {
			dirs := []string{"a", "b"}
			r.Shuffle(2, func(i, j int) { dirs[i], dirs[j] = dirs[j], dirs[i] })
			changes := []format.Change{fx.Do(format.EnsureDir, dirs[0])}
			switch n := r.IntN(16); n {
			case 0:
				changes = append(changes, fx.Do(format.RemoveTree, dirs[0]))
			case 1:
				changes = append(changes, fx.Do(format.EnsureDir, dirs[1]), fx.Move(dirs[0], fmt.Sprint(dirs[1], "/d", step)))
			default:
				for _, i := range r.Perm(1000)[:1+r.IntN(999)/(1+n%2*50)] {
					if changes = append(changes, a.write(fmt.Sprint(dirs[0], "/", i))); n == 2 {
						changes = append(changes, fx.Do(format.Remove, fmt.Sprint(dirs[0], "/", i)))
					}
				}
			}
			if status := a.save(fx.Update(a.client.Policy, changes...), 0); status != format.OK {
				t.Fatal(status)
			}
			was[a.Size()], heads[a.Size()] = a.files(a.Size()), a.History.Head(a.Size())
			if r.IntN(3) > 0 {
				fx.Must(0, a.Saver.Checkpoint(unpaced))
			}
			if step == 10 {
				a.snapshot(0, a.Size())
			}
			if step%20 == 19 {
				a.limit(epoch.Limits{Horizon: a.Size() - 6})
				a.prune()
				a.Restart()
				a.checkKept(was, heads)
			}
		}
		a.snapshot(0, 0)
		fx.Must(0, a.Saver.Checkpoint(unpaced))
		a.limit(epoch.Limits{Horizon: a.Size()})
		a.prune()
		if live, want := a.live(), a.files(a.Size()); !reflect.DeepEqual(live, want) {
			t.Errorf("%d blocks are live, for %d files", len(live), len(want))
		}
	}
}

// Without full layers, nothing of a directory that is rewritten could expire. A
// restart must not make the ledger forget that one is due.
func TestARewrittenDirectoryDoesNotGrow(t *testing.T) {
	dice := seeded.Rand(t)
	a := newAging(t)
	var sizes [2]byteCount
	for round := range sizes {
		for range 20 {
			var changes []format.Change
			for _, i := range dice.Perm(200)[:100] {
				changes = append(changes, a.write(fmt.Sprint(i)))
			}
			a.save(fx.Update(a.client.Policy, changes...), 0)
			fx.Must(0, a.Saver.Checkpoint(unpaced))
			a.Restart()
		}
		a.save(format.Structure{Op: format.OpSeal}, 0)
		fx.Must(0, a.Saver.Checkpoint(unpaced))
		a.limit(epoch.Limits{Horizon: a.Size()})
		a.prune()
		fx.Must(0, a.Store.Snapshot(&sizes[round]))
	}
	if sizes[1] > 60_000 {
		t.Errorf("200 files take %v bytes", sizes)
	}
}

// A device that comes back must be told of its last saves, however many
// checkpoints have come and gone.
func TestOwedStructuresOutliveTheirCheckpoints(t *testing.T) {
	s, away := newStory(t), team.Client(1)
	for range 3 {
		s.OrderOps(away.SignCounted(format.Structure{Op: format.OpSeal}))
		s.checkpoint()
	}
	for range 3 {
		for i := range 4500 {
			if s.Order(nil); i%300 == 0 {
				s.save(fx.Write("f", 1))
				s.checkpoint()
			}
		}
		for _, prune := range []bool{false, true} {
			if prune {
				s.catchUp(s.writer)
				s.Limit(epoch.Limits{Horizon: s.Size()})
				s.checkpoint()
				fx.Must(s.Pruner.Prune(nothing))
			}
			s.checkpoint()
			s.Restart()
			for counter := uint32(1); counter <= 3; counter++ {
				if e, _, err := s.Past.Find(1, counter); err != nil || e.Header.Number != uint64(counter) {
					t.Fatalf("structure %d: %v", counter, err)
				}
			}
		}
	}
	if _, _, err := s.Past.Find(0, 1); err == nil {
		t.Error("a structure that nobody waits for was kept")
	}
}

// Clients choose the tags, so an outline can have long runs of empty sides.
func TestOldDirectoriesOfChosenTags(t *testing.T) {
	a := newAging(t)
	was := map[uint64]map[format.Hash]bool{}
	for round := range 3 {
		var changes []format.Change
		for i := range 200 {
			c := a.write("f")
			c.Path[0] = format.Tag{0: byte(1 + i%2*200), len(format.Tag{}) - 3: byte(round), len(format.Tag{}) - 2: byte(i)}.Name()
			changes = append(changes, c)
		}
		if status := a.save(fx.Update(a.client.Policy, changes...), 0); status != format.OK {
			t.Fatal(status)
		}
		was[a.Size()] = a.files(a.Size())
		fx.Must(0, a.Saver.Checkpoint(unpaced))
	}
	a.Restart()
	for size, want := range was {
		if got := a.files(size); len(got) < 200 || !reflect.DeepEqual(got, want) {
			t.Errorf("size %d has %d files, and had %d", size, len(got), len(want))
		}
	}
}
