package ledger

import (
	"cmp"

	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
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

func (p Pace) wait() error {
	if p == nil {
		return nil
	}
	return p()
}

func (a Archive) view(size uint64) (*View, error) {
	if v := a.Past.cachedOrRecent(size); v != nil {
		return v, nil
	}
	if err := a.Pace.wait(); err != nil {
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
		return a.Past.replay(number, func(size uint64) (*View, error) {
			if !a.Past.history.Recent(size) {
				if err := a.Pace.wait(); err != nil {
					return nil, err
				}
			}
			return a.view(size)
		})
	})
}

// OldState answers queries at one size of the history, with proof against another.
func (a Archive) OldState(at, head uint64, queries []format.Query) (*proof.OldState, error) {
	return a.prove(at, head, func(v *View, w *merkle.Walk) error {
		v.VisitAll(w, queries)
		return nil
	})
}

// prove shows whatever look sees of the state at one size of the history.
func (a Archive) prove(at, head uint64, look func(*View, *merkle.Walk) error) (*proof.OldState, error) {
	if err := a.Past.history.retained(at); err != nil {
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
