package ledger

import (
	"fmt"
	"sync/atomic"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/state"
	"forkguard.dev/forkguard/internal/server/triestore"
)

// A View is the state after some epoch. An old one is rebuilt from the
// checkpoint before it, and reads directories from disk as they are needed.
type View struct {
	Header format.Header
	*state.State
	version *triestore.Version // nil for an old one
	work    int                // applied since that checkpoint: it stands for the memory held
	isHuge  *atomic.Bool       // whether its source has outlined huge directories; nil unless it grew from a checkpoint
}

// Stat returns the entry at a path after a recent epoch, without its secrets, or
// zeros. It proves nothing.
func (e *Epoch) Stat(path format.Path) format.Entry {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	entry := e.State.Visit(&w, &format.Query{Path: path}).Entry
	entry.Name, entry.Xattrs, entry.Content.Secret = nil, nil, nil // they end with the walk
	return entry
}

// Device returns a device's record after a recent epoch.
func (e *Epoch) Device(d format.DeviceID) format.DeviceRecord {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Device(&w, d)
}

// Reservation returns a protected directory's turn after a recent epoch.
func (e *Epoch) Reservation(r format.RuleID) format.Reservation {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Reservation(&w, r)
}

// Queue returns those who wait for that turn.
func (e *Epoch) Queue(r *format.Rule) format.Queue {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Queue(&w, r).In(e.Size())
}

// BlockingHolds returns the holds in a structure's way after a recent epoch.
func (e *Epoch) BlockingHolds(s *format.Structure) []state.BlockingHold {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.BlockingHolds(&w, s)
}

// LinkedNames returns the names of linked files that a structure would rewrite after a recent epoch.
func (e *Epoch) LinkedNames(s *format.Structure) []format.Path {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.LinkedNames(&w, s)
}

// Releases returns the holds that a renewal would end after a recent epoch.
func (e *Epoch) Releases(s *format.Structure) []format.HoldID {
	var w merkle.Walk
	w.Record()
	defer w.Release()
	return e.State.Releases(&w, s)
}

// reapply applies an epoch once more. work stands for the memory that this adds to v.
func (hist *History) reapply(v *View, w *merkle.Walk, e *Epoch) (apply *state.EpochBuilder, work int) {
	apply = v.Begin(w, &v.Header, func() format.Head { return hist.Head(e.Header.Number) })
	for i := range e.Counted {
		s := &e.Counted[i].Structure
		before := w.Cost()
		apply.Apply(s, s.Hash(), e.Counted[i].Result.Status == format.Void) // the header tells if it failed
		work++
		if e.Counted[i].Result.Status == format.OK { // or it leaves nothing in the tree
			work += (w.Cost() - before) / costPerWeight
		}
	}
	return apply, work
}

// step applies an epoch once more, and checks the outcome.
func (past *Past) step(v *View, e *Epoch) (*View, error) {
	v.readAhead(e.Counted)
	w := new(merkle.Walk)
	apply, work := past.history.reapply(v, w, e)
	if err := w.Err(); err != nil {
		return nil, err
	}
	if header, _ := apply.EndAs(&e.Header, &e.Pins); header != e.Header {
		return nil, past.db.fail(fmt.Errorf("stored epoch %d does not lead to its header", e.Header.Number))
	}
	after := apply.State
	return &View{Header: e.Header, State: &after, work: v.work + work, isHuge: v.isHuge}, nil
}

// Replay returns what a client needs to replay an epoch after the genesis.
func (past *Past) Replay(number uint64) (*proof.Epoch, error) {
	if past.history.Recent(number) {
		return past.replay(number, past.View)
	}
	return past.replays.get(number, func() (*proof.Epoch, int, error) {
		replay, err := past.replay(number, past.View)
		if err != nil {
			return nil, 0, err
		}
		return replay, headerBytes + replaySize(replay), nil
	})
}

// headerBytes is about what an epoch with nothing in it takes in memory.
const headerBytes = 512

func replaySize(e *proof.Epoch) int {
	const releaseBytes = 140
	return releaseBytes*len(e.Pins.Releases) + len(e.Files) + len(e.Registry) + len(e.Views)*len(format.Hash{}) + sizeOf(e.Counted)
}

func (past *Past) replay(number uint64, view func(size uint64) (*View, error)) (*proof.Epoch, error) {
	e, err := past.Epoch(number)
	switch {
	case err != nil:
		return nil, err
	case len(e.Counted) == 0 && e.replay == nil:
		return past.history.replayWith(proof.Witness{}, e), nil
	case e.replay != nil:
		if replay, err := e.replay(); err == nil {
			return replay, nil
		}
	}
	if witness, kept := past.history.witnesses.get(number); kept {
		return past.history.replayWith(witness, e), nil
	}
	before, err := view(number)
	if err != nil {
		return nil, err
	}
	after, err := past.step(before, e)
	if err != nil {
		return nil, err
	}
	if before.version == nil {
		past.views.keep(after, before)
	}
	return past.history.replayOf(before, e)
}

// replayOf applies e to the state before it, only to see what that looks at.
func (hist *History) replayOf(before *View, e *Epoch) (*proof.Epoch, error) {
	if len(e.Counted) == 0 {
		return hist.replayWith(proof.Witness{}, e), nil
	}
	w := new(merkle.Walk)
	w.Record()
	defer w.Release()
	hist.reapply(before, w, e)
	replay := hist.replayWith(before.Witness(w), e)
	return replay, w.Err()
}

func (hist *History) replayWith(witness proof.Witness, e *Epoch) *proof.Epoch {
	replay := &proof.Epoch{Header: e.Header, Counted: e.Counted, Pins: e.Pins, Witness: witness}
	if len(e.Counted)+len(e.Pins.Releases) == 0 {
		return replay
	}
	from := uint64(0)
	for _, size := range replay.ViewSizes() {
		replay.Views, from = hist.appendConsistencyPath(replay.Views, from, size), size
	}
	return replay
}

// Witness returns the parts of v that a recording walk has looked at.
func (v *View) Witness(w *merkle.Walk) proof.Witness {
	return proof.Witness{Files: w.Witness(v.Files), Registry: w.Witness(v.Registry)}
}
