package archive

import (
	"cmp"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"forkguard.dev/forkguard/internal/core/merkle"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/server/ledger/epoch"
	"forkguard.dev/forkguard/internal/server/ledger/store"
)

// One message has at most so many epochs, and takes no more once it has so many bytes.
const (
	replyEpochs  = 256
	MessageBytes = 1 << 20
)

// Replays returns the epochs from one size of the history to another, or as
// many of the first as suit one message.
func (past *Past) Replays(from, to uint64) ([]proof.Epoch, error) {
	return past.replayEach(from, to, past.Replay)
}

func (past *Past) replayEach(from, to uint64, replay func(uint64) (*proof.Epoch, error)) (epochs []proof.Epoch, err error) {
	if from < to && from < past.history.Horizon() {
		return nil, store.ErrExpired
	}
	for bytes := 0; from < to && len(epochs) < replyEpochs && bytes < MessageBytes; from++ {
		e, err := replay(from)
		if errors.Is(err, store.ErrWanted) && len(epochs) > 0 {
			break
		}
		if err != nil {
			return nil, err
		}
		epochs, bytes = append(epochs, *e), bytes+epoch.ReplaySize(e)
	}
	return epochs, nil
}

// step applies an epoch once more, and checks the outcome.
func (past *Past) step(v *epoch.View, e *epoch.Epoch) (*epoch.View, error) {
	v.ReadAhead(e.Counted)
	w, opened := new(merkle.Walk), v.OpenedWork()
	apply, work := past.history.Reapply(v, w, e)
	if err := w.Err(); err != nil {
		return nil, err
	}
	if header, _ := apply.EndAs(&e.Header, &e.Pins); header != e.Header {
		return nil, past.db.Fail(fmt.Errorf("stored epoch %d does not lead to its header", e.Header.Number))
	}
	after := apply.State
	work += v.OpenedWork() - opened // the paths that it has changed keep that
	return &epoch.View{Header: e.Header, State: &after, Work: v.Work + work, IsHuge: v.IsHuge, OpenedBytes: v.OpenedBytes}, nil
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
		return replay, epoch.HeaderBytes + epoch.ReplaySize(replay), nil
	})
}

func (past *Past) replay(number uint64, view func(size uint64) (*epoch.View, error)) (*proof.Epoch, error) {
	e, err := past.Epoch(number)
	switch {
	case err != nil:
		return nil, err
	case len(e.Counted) == 0 && e.Replay == nil:
		return past.history.ReplayWith(proof.Witness{}, e), nil
	case e.Replay != nil:
		if replay, err := e.Replay(); err == nil {
			return replay, nil
		}
	}
	if witness, kept := past.history.Witnesses.Get(number); kept {
		return past.history.ReplayWith(witness, e), nil
	}
	before, err := view(number)
	if err != nil {
		return nil, err
	}
	// The next state cannot come from the walk that records the witness, whose nodes are only borrowed.
	var replay *proof.Epoch
	var recording errgroup.Group
	recording.Go(func() (err error) {
		replay, err = past.history.ReplayOf(before, e)
		return err
	})
	after, err := past.step(before, e)
	if err := cmp.Or(err, recording.Wait()); err != nil {
		return nil, err
	}
	if before.Version == nil {
		past.views.Keep(after, before)
	}
	return replay, nil
}
