package ledger_test

import (
	"errors"
	"maps"
	"testing"

	"forkguard.dev/forkguard/internal/core/format"
	fx "forkguard.dev/forkguard/internal/lab/fixture"
	"forkguard.dev/forkguard/internal/lab/openbug"
	"forkguard.dev/forkguard/internal/lab/skip"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// Snapshots of warm states come and go. In the end all of cold history is lost.
func TestSnapshotsAndSweepsOutlastAllOfColdHistory(t *testing.T) {
	skip.Slow(t)
	seeds(t, 8, func(w *wanderer) {
		c := newCooler(w)
		for range 12 {
			c.work(false)
			size := c.Size() - c.rand.Uint64N(3)
			c.snapshot(c.rand.Uint32N(uint32(min(len(c.History.Tip().State.Policy.Snapshots), 5))+1), size)
			c.coolAll()
		}
		c.checkAnswers()
		c.work(false)
		c.limit(epoch.Limits{Horizon: c.Size()})
		c.sweep()
		c.checkAnswers()

		twin := c.Fork(c.Size())
		defer twin.Close()
		clear(c.blockStore.blocks)
		c.Restart()
		c.checkSnapshots(twin)
	})
}

func TestSnapshotsOfColdStatesOutlastAllOfColdHistory(t *testing.T) {
	skip.Slow(t)
	seeds(t, 8, func(w *wanderer) {
		w.Options.HasRoomForSpares = func() bool { return true }
		c := newCooler(w)
		for range 12 {
			c.work(false)
			c.coolAll()
			c.snapshot(c.rand.Uint32N(uint32(min(len(c.History.Tip().State.Policy.Snapshots), 5))+1), 1+c.rand.Uint64N(c.Size()))
		}
		c.work(false)
		c.limit(epoch.Limits{Horizon: c.Size()})
		c.sweep()
		c.checkAnswers()

		twin := c.Fork(c.Size())
		defer twin.Close()
		clear(c.blockStore.blocks)
		c.Restart()
		c.checkSnapshots(twin)

		for id := range c.History.Tip().State.Policy.Snapshots {
			c.snapshot(uint32(id), 0)
		}
		c.work(false)
		if c.prune(); c.Spares() > 0 {
			c.t.Errorf("%d spares outlast their snapshots", c.Spares())
		}
	})
}

func (c *cooler) checkSnapshots(twin *fx.Server) {
	c.prune()
	live := c.live()
	for _, s := range c.History.Tip().State.Policy.Snapshots {
		if s.Size == 0 {
			continue
		}
		files := c.filesIn(twin.Ledger, s.Size)
		if !maps.Equal(c.files(s.Size), files) {
			c.t.Fatalf("the snapshot at size %d has changed", s.Size)
		}
		for h := range files {
			if !live[h] {
				c.t.Fatalf("a sweep would free a file of the snapshot at size %d", s.Size)
			}
		}
	}
}

func TestLostHistoryDoesNotStopSweeps(t *testing.T) {
	openbug.Expect(t)
	c := newCooler(newWanderer(t, 0))
	c.update(c.write("a"))
	c.update(c.write("a"))
	c.coolAll()
	clear(c.blockStore.blocks)
	if err := c.Lister.Contents(0, unpaced, func(format.Hash, uint8) error { return nil }); errors.Is(err, store.ErrLost) {
		openbug.Shown(t, "a sweep gives up: %v", err)
	} else if err != nil {
		t.Fatal(err)
	}
}

// Cold history is lost during a sweep, and then a pack with it turns up.
func TestASweepSparesTheFilesThatOnlyLostHistoryNames(t *testing.T) {
	c := newCooler(newWanderer(t, 0))
	c.update(c.write("a"))
	kept := c.Size()
	c.update(c.write("a"))
	c.coolAll()
	pack := maps.Clone(c.blockStore.blocks)
	clear(c.blockStore.blocks)
	live := map[format.Hash]bool{}
	err := c.Lister.Contents(0, unpaced, func(h format.Hash, _ uint8) error {
		live[h] = true
		return nil
	})
	maps.Copy(c.blockStore.blocks, pack)
	for h := range c.files(kept) {
		if !live[h] && !errors.Is(err, store.ErrLost) {
			t.Fatalf("a sweep would have freed a version that is kept: %v", err)
		}
	}
}

// See journal/bugs/lost-cold-history-spoils-earlier-states.md.
func TestASnapshotOutlastsARunThatIsLostBeforeItHasSpares(t *testing.T) {
	w := newWanderer(t, 0)
	w.Options.HasRoomForSpares = func() bool { return true }
	c := newCooler(w)
	c.update(c.write("a"))
	size := c.Size()
	c.update(c.write("a"))
	c.coolAll()
	c.snapshot(0, size)
	c.coolAll()
	c.update(c.write("a"))
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	c.cool(c.Size())
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	clear(c.blockStore.blocks)
	c.Restart()
	if _, err := c.Past.View(size); err != nil {
		t.Errorf("the snapshot gives: %v", err)
	}
}

// loseUnsparedRuns makes a snapshot of a cold state, and then runs and merges with no pruning. It takes away all blocks, and returns them.
func (c *cooler) loseUnsparedRuns() (size uint64, lost map[format.Hash][]byte) {
	for range 3 {
		c.work(false)
		c.coolAll()
	}
	size = 2 + c.rand.Uint64N(c.Size()/2)
	c.snapshot(0, size)
	c.coolAll()
	for range 10 {
		c.work(false)
		c.cool(c.Size())
	}
	c.limit(epoch.Limits{Horizon: c.Size()})
	fx.Must(0, c.Saver.Checkpoint(unpaced))
	lost = maps.Clone(c.blockStore.blocks)
	clear(c.blockStore.blocks)
	c.Restart()
	return size, lost
}

func TestPruningWaitsForTheSparesOfASnapshot(t *testing.T) {
	seeds(t, 9, func(w *wanderer) {
		hasRoom := true
		w.Options.HasRoomForSpares = func() bool { return hasRoom }
		c := newCooler(w)
		size, lost := c.loseUnsparedRuns()
		_, refusal := c.Pruner.Prune(unpaced)
		twin := c.Fork(c.Size())
		defer twin.Close()
		c.Restart()
		if !maps.Equal(c.files(size), c.filesIn(twin.Ledger, size)) || refusal == nil {
			c.t.Fatalf("the snapshot has changed, or pruning does not say that it waits: %v", refusal)
		}

		switch c.rand.IntN(3) { // each of these ends the wait
		case 0:
			hasRoom = false
		case 1:
			c.snapshot(0, 0)
		case 2:
			maps.Copy(c.blockStore.blocks, lost)
			c.prune()
			clear(c.blockStore.blocks)
			c.Restart()
			c.checkSnapshots(twin)
		}
		if c.prune(); c.Pruner.HasCooled() {
			c.t.Error("pruning still waits")
		}
	})
}
