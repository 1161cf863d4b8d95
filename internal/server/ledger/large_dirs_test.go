package ledger_test

import (
	"errors"
	"fmt"
	"maps"
	"runtime"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
	"forkguard.dev/forkguard/internal/server/ledger/undo"
)

// fill writes files into a directory, with attributes of some length.
func (c *cooler) fill(dir string, files, attributes int) {
	var changes []format.Change
	for i := range files {
		change := c.write(fmt.Sprint(dir, "/", i))
		change.Attr.Xattrs = make([]byte, attributes)
		if changes = append(changes, change); len(changes) == 250 || i == files-1 {
			c.update(changes...)
			changes = nil
		}
	}
}

// A checkpoint holds all of its log in memory, so no epoch may add much more to that than its changes.
func TestRemovingOrMovingALargeDirectoryDoesNotCopyIt(t *testing.T) {
	const files = 500
	removeTree := func(path string) format.Change { return fx.Do(format.RemoveTree, path) }
	for name, epochs := range map[string]func(*cooler) [][]format.Change{
		"removed after changes": func(c *cooler) [][]format.Change {
			return [][]format.Change{
				{c.write("a/large/new"), c.write("a/large/1"), fx.Do(format.Remove, "a/large/2"), c.write("a/large/brief")},
				{c.write("a/large/1"), fx.Do(format.Remove, "a/large/brief"), fx.Move("a/large/3", "saved")},
				{removeTree("a/large")},
			}
		},
		"removed with its parent": func(c *cooler) [][]format.Change {
			return [][]format.Change{{c.write("a/large/1")}, {c.write("a/large/2"), removeTree("a")}}
		},
		"moved and removed": func(c *cooler) [][]format.Change {
			return [][]format.Change{{c.write("a/large/1"), fx.Move("a/large", "b")}, {removeTree("b")}}
		},
		"moved out of a tree that is removed": func(c *cooler) [][]format.Change {
			return [][]format.Change{{fx.Move("a/large", "b"), c.write("b/1"), removeTree("a")}}
		},
		"moved from there into a new one": func(*cooler) [][]format.Change {
			return [][]format.Change{{fx.Do(format.MakeDir, "b"), fx.Move("a/large", "b/c"), removeTree("a")}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCooler(newWanderer(t, 0))
			c.update(fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "a/large"))
			c.fill("a/large", files, 0)
			fx.Must(0, c.Saver.Checkpoint(unpaced))
			span := epoch.Span{From: c.Size()}
			states := map[uint64]map[format.Hash]bool{c.Size(): c.files(c.Size())}
			for _, changes := range append(epochs(c), []format.Change{c.write("last")}) {
				size := c.update(changes...)
				states[size] = c.files(size)
			}
			fx.Must(0, c.Saver.Checkpoint(unpaced))
			span.To = c.Size()
			records := 0
			for range c.Store.UndoPages(span, cold.Keys{}) {
				records++
			}
			if records == 0 || records > files/10 {
				t.Errorf("the log has %d records", records)
			}
			for _, age := range []func(){c.Restart, c.coolAll} {
				age()
				for size, want := range states {
					c.Past.ForgetViews()
					if !maps.Equal(c.files(size), want) {
						t.Fatalf("the state at %d has other files", size)
					}
				}
			}
		})
	}
}

func TestAMoveOutOfARemovedTreeGathersNoLeaves(t *testing.T) {
	const files = 500
	c := newCooler(newWanderer(t, 0))
	c.update(fx.Do(format.MakeDir, "a"), fx.Do(format.MakeDir, "a/b"), fx.Do(format.MakeDir, "a/b/large"))
	c.fill("a/b/large", files, format.MaxXattrs)
	before := c.History.Tip()
	c.update(fx.Move("a/b/large", "moved"), fx.Do(format.RemoveTree, "a"))
	var start, end runtime.MemStats
	runtime.ReadMemStats(&start)
	fx.Must(undo.OfVersions(before, []*epoch.Epoch{c.History.Tip()}))
	runtime.ReadMemStats(&end)
	if taken := end.TotalAlloc - start.TotalAlloc; taken > 2*files*format.MaxXattrs {
		t.Errorf("the log took %d bytes to make", taken)
	}
}

func liveBytes() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestThePastOfARemovedDirectoryIsNotHeldInMemory(t *testing.T) {
	skip.Slow(t)
	const files, bytes = 2000, 2000 * format.MaxXattrs
	c := newCooler(newWanderer(t, 0))
	c.Options = store.Options{Dir: t.TempDir(), Blocks: c.get}
	c.Restart()
	c.update(fx.Do(format.MakeDir, "large"))
	c.fill("large", files, format.MaxXattrs)
	size := c.Size()
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	c.update(c.write("other"))
	c.update(fx.Do(format.RemoveTree, "large"))
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	c.Restart()
	before := liveBytes()
	fx.Must(c.Archive().OldState(size+1, c.Size(), []format.Query{{Path: fx.Path("large/1")}}))
	if grown := liveBytes() - before; grown > bytes/2 {
		t.Errorf("a read of one entry holds %d MB, of a directory of %d MB", grown>>20, bytes>>20)
	}
}

// openNodes counts those of a trie that are in memory.
func openNodes(n *merkle.Node) int {
	if n == nil {
		return 0
	}
	left, right := n.Child()
	return 1 + openNodes(left) + openNodes(right)
}

func TestAReplayInALargeDirectoryKeepsLittleBesideItsChanges(t *testing.T) {
	skip.Slow(t)
	const files, changes = 6000, 40
	c := newCooler(newWanderer(t, 0))
	c.fill("", files, 50)
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	c.fill("", changes, 0)
	size := c.Size()
	c.update(c.write("last"))
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	v := fx.Must(c.Past.ViewFromDisk(size, nil, unpaced))
	const outline = files / 12
	if nodes := openNodes(v.Files); nodes > outline+20*changes || v.Work < (nodes-outline)/8 {
		t.Errorf("the state holds %d nodes, and counts as %d units of work", nodes, v.Work)
	}
}

func TestSnapshotsCostAWalkOnlyWhatChangedBetweenThem(t *testing.T) {
	const snapshots, files = 60, 300
	c := newCooler(newWanderer(t, 0))
	c.fill("", files, 0)
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	for id := range uint32(snapshots) {
		c.snapshot(id, c.update(c.write("0")))
	}
	c.limit(epoch.Limits{Horizon: c.Size()})
	c.coolAll()
	steps, live := 0, map[format.Hash]bool{}
	fx.Must(0, c.Lister.ServedContents(func() error { steps++; return nil }, func(h format.Hash, _ uint8) error {
		live[h] = true
		return nil
	}))
	if steps > 20*snapshots+4*files || len(c.History.Tip().State.Policy.Snapshots) != snapshots {
		t.Errorf("the walk took %d steps", steps)
	}
	for _, s := range c.History.Tip().State.Policy.Snapshots {
		for h := range c.files(s.Size) {
			if !live[h] {
				t.Fatalf("it missed a file of the snapshot at %d", s.Size)
			}
		}
	}
}

func TestTheSearchForCopiesOfSnapshotsCanBeStopped(t *testing.T) {
	c := newCooler(newWanderer(t, 0))
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	c.snapshot(0, c.update(c.write("a")))
	c.coolAll()
	stopped := errors.New("stopped")
	if _, err := c.Past.WithCopies([]uint64{c.History.Tip().State.Policy.Snapshots[0].Size}, func() error { return stopped }); err != stopped {
		t.Errorf("it ends with %v", err)
	}
}
