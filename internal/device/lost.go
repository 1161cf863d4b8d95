package device

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"forkguard.dev/forkguard/internal/core/codec"
	"forkguard.dev/forkguard/internal/core/format"
	"forkguard.dev/forkguard/internal/core/proof"
	"forkguard.dev/forkguard/internal/core/verify"
	"forkguard.dev/forkguard/internal/rpc/wire"
)

// ErrLostHistory means that the servers say they have all lost a part of the history that they should keep.
// Nothing can prove that, so a false state may be hidden there.
var ErrLostHistory = errors.New("the servers say that they have lost a part of the history")

// A Gap is a run of epochs that an audit has had to pass over.
type Gap struct{ First, Last uint64 }

func (g Gap) String() string {
	if g.First == g.Last {
		return fmt.Sprint(g.First)
	}
	return fmt.Sprintf("%d to %d", g.First, g.Last)
}

// passLoss goes on from the first later state that a node shows. That state lies on the history, but is taken on trust.
func (a *Audit) passLoss(ctx context.Context, asker *Device, goal *format.Checkpoint, renew func() error) error {
	r, err := asker.history.replayerAt(ctx, a.askRenewing(asker, a.Head.Size, goal, renew), func() format.Head { return goal.Head() })
	if err != nil {
		return err
	}
	if r.Header.Number < a.Head.Size { // this node has the epochs, or has got them meanwhile
		sleepBeforeRetry(ctx, 1)
		return nil
	}
	gap := Gap{a.Head.Size, r.Header.Number}
	if last := len(a.Gaps) - 1; last >= 0 && a.Gaps[last].Last+1 == gap.First {
		a.Gaps[last].Last = gap.Last
	} else {
		a.Gaps = append(a.Gaps, gap)
	}
	a.goOnFrom(r)
	return nil
}

// replayerAt returns one at the first state that a node can replay from, at or after the size in a request.
func (hi *history) replayerAt(ctx context.Context, ask func(int) (codec.Value, error), goal func() format.Head) (*verify.Replayer, error) {
	r := new(verify.Replayer)
	_, err := callArchiveWith(ctx, hi, wire.CallReplayStart, ask, func(e *proof.Horizon) (err error) {
		*r = verify.Replayer{Before: e.Before, Header: e.Header, Tally: e.Tally}
		if r.Policy, err = hi.policyOf(ctx, &e.Header); err == nil {
			r.Vector, err = verify.Start(e, goal(), r.Policy)
		}
		return err
	})
	return r, err
}

// askRenewing returns what makes the request for a state to start from. If a node
// does not show one, that may lie beyond the goal, so renew moves that on.
func (a *Audit) askRenewing(asker *Device, from uint64, goal *format.Checkpoint, renew func() error) func(attempt int) (codec.Value, error) {
	return func(attempt int) (_ codec.Value, err error) {
		if attempt > 0 {
			err = renew()
			asker.knownPolicy.Store(a.device.KnownPolicy())
		}
		return &wire.Range{From: from, To: goal.Head().Size}, err
	}
}

// errGaps returns nil if the audit has passed over nothing.
func (a *Audit) errGaps() error {
	if len(a.Gaps) == 0 {
		return nil
	}
	var names []string
	for _, g := range a.Gaps {
		names = append(names, g.String())
	}
	return fmt.Errorf("%w, so epochs %s are not audited", ErrLostHistory, strings.Join(names, ", "))
}
