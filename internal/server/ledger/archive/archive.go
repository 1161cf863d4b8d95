package archive

import (
	"cmp"
	"errors"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// An Archive answers one caller's questions about the past. What it rebuilds is bounded
// by its Pace alone, so sessions never wait for it.
type Archive struct {
	Past *Past
	Pace Pace
	// TracesFrom is a size before which a trace shows no epoch, as if that were the horizon.
	TracesFrom uint64
}

// A Pace is called before each step of work on a state that is not at hand. It may
// wait, and its error ends the work. A nil one does neither.
type Pace func() error

// Wait calls the pace, unless it is nil.
func (p Pace) Wait() error {
	if p == nil {
		return nil
	}
	return p()
}

func (a Archive) view(size uint64) (*epoch.View, error) {
	if v := a.Past.cachedOrRecent(size); v != nil {
		return v, nil
	}
	if err := a.Pace.Wait(); err != nil {
		return nil, err
	}
	start, err := a.Past.startFor(size)
	if err != nil {
		return nil, err
	}
	return a.Past.rebuild(start, size, a.Pace)
}

// Epochs is like Replays, but shares no work with sessions, which would then wait
// at its pace.
func (a Archive) Epochs(from, to uint64) ([]proof.Epoch, error) {
	return a.Past.replayEach(from, to, func(number uint64) (*proof.Epoch, error) {
		return a.Past.replay(number, func(size uint64) (*epoch.View, error) {
			if !a.Past.history.Recent(size) {
				if err := a.Pace.Wait(); err != nil {
					return nil, err
				}
			}
			return a.view(size)
		})
	})
}

// OldState answers queries at one size of the history, with proof against another.
func (a Archive) OldState(at, head uint64, queries []format.Query) (*proof.OldState, error) {
	return a.prove(at, head, func(v *epoch.View, w *merkle.Walk) error {
		v.VisitAll(w, queries)
		return nil
	})
}

// prove shows whatever look sees of the state at one size of the history.
func (a Archive) prove(at, head uint64, look func(*epoch.View, *merkle.Walk) error) (*proof.OldState, error) {
	if err := a.Past.history.CheckRetained(at); err != nil {
		return nil, err
	}
	v, err := a.view(at)
	if err != nil {
		return nil, err
	}
	w := new(merkle.Walk)
	w.Record()
	defer w.Release()
	if err := look(v, w); err != nil {
		return nil, cmp.Or(w.Err(), err)
	}
	past, err := a.Past.HeaderProof(at-1, head)
	return &proof.OldState{HeaderProof: past, Witness: v.Witness(w)}, cmp.Or(err, w.Err(), a.Past.db.Err())
}

// Horizon proves the horizon to a client whose head has a size.
func (a Archive) HorizonProof(head uint64) (*proof.Horizon, error) {
	limits := a.Past.history.Limits()
	horizon, err := a.startProof(max(limits.Horizon, 1), head)
	if err == nil {
		horizon.Attestations = limits.Attestations
	}
	return horizon, err
}

// startProof shows a state for a replay to start from.
func (a Archive) startProof(size, head uint64) (*proof.Horizon, error) {
	if size > head {
		return nil, errors.New("the head is older than the first state that can be shown")
	}
	v, err := a.view(size)
	if err != nil {
		return nil, err
	}
	past, err := a.Past.HeaderProof(size-1, head)
	return &proof.Horizon{HeaderProof: past, Vector: v.Vector.Delta(), Tally: v.Tally}, err
}

// ReplayStart shows the first state, of at least a size and the horizon, from which no wanted run goes on.
// It fails with ErrWanted unless what it passes over is lost.
func (a Archive) ReplayStart(size, head uint64) (*proof.Horizon, error) {
	size, err := a.passColdLoss(max(size, a.Past.history.Horizon()))
	if err != nil {
		return nil, err
	}
	for unreplayed := a.Past.history.Lack().Unreplayed; unreplayed.Has(size); {
		if !a.Past.db.Sought() {
			return nil, store.ErrWanted
		}
		s, _ := unreplayed.From(size)
		size = s.To
	}
	return a.startProof(size, head)
}

// passColdLoss returns a size if a replay can go on from it, and else the start of the first later run from which one can.
func (a Archive) passColdLoss(size uint64) (uint64, error) {
	for {
		h, isCold := a.Past.ColdAt(size)
		if !isCold {
			return size, nil
		}
		_, err := a.view(size)
		if err == nil {
			_, err = a.Epochs(size, size+1)
		}
		if !errors.Is(err, store.ErrLost) {
			return size, err
		}
		run, _ := h.Run(size)
		size = run.To
	}
}
