package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/cold"
	"forkguard.dev/forkguard/internal/server/ledger"
	"forkguard.dev/forkguard/internal/server/ledger/archive"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// A blockStore holds cold history in memory.
type blockStore struct {
	mu               sync.Mutex
	blocks           map[format.Hash][]byte
	reads, readBytes int
}

func newBlockStore() *blockStore { return &blockStore{blocks: map[format.Hash][]byte{}} }

func (s *blockStore) get(h format.Hash) ([]byte, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reads++
	s.readBytes += len(s.blocks[h])
	if s.blocks[h] == nil {
		return nil, cold.ErrLost
	}
	return s.blocks[h], nil
}

func (s *blockStore) put(block []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.blocks[format.BlockHash(block)] = block
	return nil
}

// A cooler is a wanderer whose history becomes cold.
type cooler struct {
	*wanderer
	*blockStore
}

func newCooler(w *wanderer) *cooler {
	c := &cooler{w, newBlockStore()}
	c.Options.Blocks = c.get
	if w.rand.IntN(3) == 0 {
		ledger.TakeAllDirsForHuge(&c.Options, 2)
	}
	c.Restart()
	return c
}

func (c *cooler) sink() cold.Sink { return cold.Sink{Put: c.put, PageBytes: 2000} }

// cool makes a run up to a size, and merges what can be merged.
func (c *cooler) cool(by uint64) {
	if run := fx.Must(c.Cooler.MakeRun(by, 0, c.sink())); run != nil {
		c.Cool(run)
	}
	for len(c.History.Chain().Mergeable()) > 0 {
		c.Cool(fx.Must(c.Cooler.MakeMerged(c.History.Chain().Mergeable()[0], c.sink())))
	}
}

// coolAll leaves the ledger with next to no history, on disk or in memory.
func (c *cooler) coolAll() {
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	c.cool(c.Size())
	c.sweep()
	c.Restart()
}

func (c *cooler) sweep() {
	c.Store.EndLoan()
	c.prune()
	live := c.live()
	maps.DeleteFunc(c.blockStore.blocks, func(h format.Hash, _ []byte) bool { return !live[h] })
}

// work also makes epochs of many changes, in which a directory can be made, filled, moved and removed.
func (c *cooler) work(mayExpire bool) {
	c.wander(1+c.rand.IntN(6), mayExpire)
	var entries []epoch.Entry
	for range 8 {
		entries = append(entries, epoch.Entry{Structure: c.client.SignCounted(fx.Update(c.client.Policy, c.randomChange(c.rand))).Structure})
	}
	c.Order(entries)
	fx.Must(c.client.Accept(c.Answer(c.client, nil, c.Size(), nil)))
	fx.Must(0, c.Saver.Checkpoint(unpaced))
}

// checkAnswers compares every kind of answer about the past with that of a twin, which has it all in memory.
func (c *cooler) checkAnswers() {
	twin, head := c.Fork(c.Size()), c.Size()
	defer twin.Close()
	same := func(what string, size uint64, ask func(archive.Archive) (codec.Value, error)) {
		got, err := ask(c.Archive())
		if err != nil || !bytes.Equal(codec.Encode(got), codec.Encode(fx.Must(ask(twin.Archive())))) {
			c.t.Fatalf("%s at size %d is wrong, with the horizon at %d and cold history up to %d: %v", what, size, c.History.Horizon(), c.History.Chain().End(), err)
		}
	}
	needed := map[format.Hash]bool{}
	for size := uint64(1); size <= head; size++ {
		if size < c.History.Horizon() && !c.History.Tip().State.Policy.IsSnapshot(size) {
			continue
		}
		files := (&aging{Server: twin, t: c.t}).files(size)
		if maps.Copy(needed, files); !maps.Equal(c.files(size), files) {
			c.t.Fatalf("size %d has changed", size)
		}
		if size < c.History.Horizon() || size == head {
			continue
		}
		path := c.randomChange(c.rand).Path
		same("a trace", size, func(a archive.Archive) (codec.Value, error) { return a.Trace(size, head, path) })
		same("an excerpt", size, func(a archive.Archive) (codec.Value, error) { return a.Excerpt(size, size+1, head) })
		c.checkLocate(twin, archive.Sighting{ID: fx.Must(twin.Past.Epoch(size - 1)).Stat(path).ID, Path: path, At: size})
		for _, n := range fx.Must(twin.Past.Epoch(size)).Counted {
			if e, _, err := c.Past.Find(n.Structure.Device, n.Structure.Counter); err != nil || e.Header.Number != size {
				c.t.Fatalf("a structure of epoch %d is not found there: %v", size, err)
			}
			for _, change := range n.Structure.Update.Changes {
				if n.Result.Status == format.OK && change.Content.Levels > 0 {
					needed[change.Content.Root] = true
				}
			}
		}
	}
	c.checkBlocks(needed)
}

func (c *cooler) checkLocate(twin *fx.Server, s archive.Sighting) {
	path, removedBy, err := c.Archive().Locate(s)
	if wantPath, wantRemovedBy, _ := twin.Archive().Locate(s); s.ID != 0 && (err != nil || !reflect.DeepEqual(path, wantPath) || removedBy != wantRemovedBy) {
		c.t.Fatalf("an entry of size %d is located wrongly: %v", s.At, err)
	}
}

// checkBlocks wants a count to name the files of the retained history and no others, and a sweep to keep all that it names.
func (c *cooler) checkBlocks(files map[format.Hash]bool) {
	counted, live := served(c.Ledger), c.live()
	for h := range counted {
		if !live[h] {
			c.t.Fatal("a block that is counted is not live")
		}
	}
	maps.DeleteFunc(counted, func(h format.Hash, _ bool) bool { return c.blockStore.blocks[h] != nil })
	if !maps.Equal(counted, files) {
		c.t.Fatalf("%d files are counted, and %d are retained", len(counted), len(files))
	}
}

// The ledger is replaced now and then, so that runs begin between its checkpoints. Or it loses its undo logs, like one of an earlier version.
func TestColdHistoryGivesTheSameAnswers(t *testing.T) {
	skip.Slow(t)
	seeds(t, 8, func(w *wanderer) {
		c := newCooler(w)
		for range 3 {
			for range 12 {
				c.work(c.rand.IntN(2) == 0)
				switch c.rand.IntN(8) {
				case 0:
					c.replace(func() {})
				case 1, 2:
					c.DropUndoLogs()
				}
				c.cool(c.Size() - c.rand.Uint64N(min(c.Size(), 5)))
			}
			c.sweep()
			if c.rand.IntN(2) == 0 {
				c.replace(func() {})
			}
			c.Restart()
			c.checkAnswers()
		}
	})
}

// Another node has made the run, so the chain ends between two checkpoints of this one.
func TestARunMayEndAnywhere(t *testing.T) {
	skip.Slow(t)
	seeds(t, 8, func(w *wanderer) {
		c := newCooler(w)
		for range 10 {
			c.work(false)
			other := c.Fork(c.Size())
			fx.Must(0, other.Saver.Checkpoint(unpaced))
			run := fx.Must(other.Cooler.MakeRun(c.Size(), 0, c.sink()))
			other.Close()
			c.work(false)
			c.Cool(run)
		}
		maker := c.Server
		defer maker.Close()
		c.Server = c.Fork(c.Size()) // which has only one checkpoint
		c.Options.Blocks = c.get
		fx.Must(0, c.Saver.Checkpoint(unpaced))
		c.Restart()
		c.checkAnswers()
	})
}

func TestASnapshotOfAColdStateOutlastsItsNeighbours(t *testing.T) {
	skip.Slow(t)
	seeds(t, 4, func(w *wanderer) {
		c := newCooler(w)
		for round := range 20 {
			c.work(false)
			c.coolAll()
			if round == 3 || round == 4 {
				c.snapshot(uint32(round-3), c.Size()/2)
			}
			if round > 4 {
				c.work(false)
				c.limit(epoch.Limits{Horizon: c.Size()}) // beyond the chain
				c.sweep()
				c.checkAnswers()
			}
		}
		c.snapshot(0, 0)
		c.snapshot(1, 0)
		c.limit(epoch.Limits{Horizon: c.Size()})
		if c.sweep(); len(c.blockStore.blocks) > 0 {
			t.Errorf("%d blocks outlast the snapshots", len(c.blockStore.blocks))
		}
	})
}

func (c *cooler) update(changes ...format.Change) (size uint64) {
	c.save(fx.Update(c.client.Policy, changes...), 0)
	return c.Size()
}

func TestAColdSnapshotKeepsAFileThatWarmHistoryHasRemoved(t *testing.T) {
	c := newCooler(newWanderer(t, 0))
	c.snapshot(0, c.update(c.write("a")))
	c.coolAll()
	c.limit(epoch.Limits{Horizon: c.update(fx.Do(format.Remove, "a"))})
	c.sweep()
	c.checkAnswers()
}

// An earlier state is shown neither change of the second run. It must not be shown the removal alone, from this ledger's own log.
func TestAFileThatCameAndWentInARunIsInNoEarlierState(t *testing.T) {
	c := newCooler(newWanderer(t, 0))
	c.update(c.write("a"))
	c.update(c.write("a"))
	c.coolAll()
	c.update(c.write("b"))
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	other := c.Fork(c.update(fx.Do(format.Remove, "b")))
	defer other.Close()
	fx.Must(0, other.Saver.Checkpoint(unpaced))
	c.Cool(fx.Must(other.Cooler.MakeRun(c.Size(), 0, c.sink())))
	c.sweep()
	c.Restart()
	c.checkAnswers()
}

func TestColdHistoryLeavesTheLedger(t *testing.T) {
	c := newCooler(newWanderer(t, 0))
	const epochs = 400
	var sizes [3]byteCount
	for round := range sizes {
		for i := range epochs / 2 {
			name := fmt.Sprint("temporary", round, i)
			c.save(fx.Update(c.client.Policy, c.write(name)), 0)
			c.save(fx.Update(c.client.Policy, fx.Do(format.Remove, name), c.write("kept")), 0)
		}
		c.coolAll()
		fx.Must(0, c.Store.Snapshot(&sizes[round]))
	}
	if perEpoch := (sizes[2] - sizes[1]) / epochs; perEpoch > 70 {
		t.Errorf("%d bytes stay for each epoch", perEpoch)
	}
}

func TestARunThatComesTooLateIsVoid(t *testing.T) {
	for name, meanwhile := range map[string]func(*cooler){
		"a sweep":     func(c *cooler) { c.Order(nil); c.limit(epoch.Limits{SweepFence: c.Size()}) },
		"expiry":      func(c *cooler) { c.limit(epoch.Limits{Horizon: 2}) },
		"another run": func(c *cooler) { c.cool(c.Size()) },
	} {
		c := newCooler(newWanderer(t, 0))
		c.work(false)
		run := fx.Must(c.Cooler.MakeRun(c.Size(), 0, c.sink()))
		meanwhile(c)
		if c.Cool(run); slices.Contains(c.History.Chain(), run.Link) {
			t.Errorf("a run counts after %s", name)
		}
	}
}

func TestLostColdHistoryStopsOnlySweepsAndOnlyUntilItExpires(t *testing.T) {
	c := newCooler(newWanderer(t, 0))
	c.work(false)
	pending := c.client.SignCounted(fx.Update(c.client.Policy, c.write("last")))
	c.OrderOps(pending)
	c.Order(nil)
	c.coolAll()
	clear(c.blockStore.blocks)

	_, oldState := c.Archive().OldState(2, c.Size(), nil)
	_, epochs := c.Archive().Epochs(1, 3)
	for _, err := range []error{oldState, epochs, c.Lister.Contents(0, unpaced, func(format.Hash, uint8) error { return nil })} {
		if !errors.Is(err, store.ErrLost) {
			t.Errorf("what needs lost history gives %v", err)
		}
	}
	if start := fx.Must(c.Archive().ReplayStart(1, c.Size())); start.Header.Size() != c.History.Chain().End() {
		t.Errorf("an audit goes on from size %d, and the loss ends at %d", start.Header.Size(), c.History.Chain().End())
	}
	if _, _, err := c.Past.Find(pending.Device, pending.Counter); err != nil {
		t.Errorf("a device's last result needs a block: %v", err)
	}
	c.Limit(epoch.Limits{Horizon: c.Size()})
	if c.sweep(); c.Store.Err() != nil {
		t.Error(c.Store.Err())
	}
}

func TestALedgerFollowsThroughColdHistory(t *testing.T) {
	c := newCooler(newWanderer(t, 0))
	away := store.Options{Dir: "away", FS: vfs.NewMem(), Blocks: c.get}
	c.work(false)
	l, _, err := catchUp(away, &c.team.Genesis, fx.Must(c.History.Target()), from(c.Ledger))
	backfill(fx.Must(l, err), c.Ledger)
	l.Close()
	for range 3 {
		c.work(false)
		c.coolAll()
	}
	l, leapt, err := catchUp(away, &c.team.Genesis, fx.Must(c.History.Target()), from(c.Ledger))
	fx.Must(0, err)
	defer l.Close()
	if leapt || !maps.Equal(served(l), served(c.Ledger)) {
		t.Errorf("it has other files, or has leapt (%v)", leapt)
	}
}
